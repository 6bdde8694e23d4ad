"""What the node that leads a refresh does."""
