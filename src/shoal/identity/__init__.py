"""From names to people, and from copies to messages."""
