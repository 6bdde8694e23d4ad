"""Keeps what ordinary talk does not explain."""
