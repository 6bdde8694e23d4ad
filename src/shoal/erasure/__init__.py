"""Erasing one person from a running cluster. docs/erasing.md says what changes, and why each step is safe."""
