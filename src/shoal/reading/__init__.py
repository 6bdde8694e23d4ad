"""Reads messages for people: one scan of a snapshot, in every lane at once."""
