"""Segments: indexes of the names, nicks, rooms, words, hosts and keys in sealed objects, derived once for each."""
