"""The commands, and the local cluster."""
