"""Groups that analysts make. See journal/made-groups.md."""
