"""Heavy work in child processes, so that it can neither silence nor kill the node. See journal/seat-processes.md."""
