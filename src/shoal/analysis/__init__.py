"""From counted messages to groups: arrays in, arrays out."""
