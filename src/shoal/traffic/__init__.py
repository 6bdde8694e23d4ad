"""The synthetic chat network."""
