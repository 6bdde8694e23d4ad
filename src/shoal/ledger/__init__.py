"""The cluster's metadata, behind one compare-and-swap interface."""
