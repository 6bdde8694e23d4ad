"""Fits and validates the long judge, on scenes that last for days."""
