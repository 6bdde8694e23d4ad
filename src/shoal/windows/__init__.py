"""Saving, sealing and repairing windows. Only `store` does I/O."""
