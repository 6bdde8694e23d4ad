"""The ledger across machines."""
