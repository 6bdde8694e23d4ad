"""Segments: indexes of the names, nicks, rooms, words and hosts in sealed objects, derived once for each."""
