"""From a closed window to an immutable object."""
