"""Slow campaigns over days, found from a small summary of each user's hours. Start at search.py."""
