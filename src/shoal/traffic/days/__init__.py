"""Days of synthetic chat, with slow campaigns and with innocent habits that look like them."""
