"""Tells groups from innocent crowds."""
