"""From sealed windows to published results."""
