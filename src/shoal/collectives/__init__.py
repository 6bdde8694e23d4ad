"""Sums and exchanges over a team of seats, which know nothing of what they carry."""
