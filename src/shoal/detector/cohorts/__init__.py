"""The search by facts, for accounts whose words all differ. It starts at search.py."""
