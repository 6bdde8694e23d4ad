"""The analysis on one machine, of files or of a cluster's saved data."""
