"""What comes in: parsing, names, aliases and keywords."""
