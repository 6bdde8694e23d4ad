"""A seat's messages, arranged by time, user and keyword."""
