"""From counted messages to groups: index, screen, propose, confirm, judge and describe."""
