"""Who may call a node, and a record of what they did."""
