"""Erasing one person from a running cluster. docs/internals/erasure.md says what changes."""
