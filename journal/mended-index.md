# Mending the index and the counts

A search keeps its sorted tokens and the totals that it owns, and the next one sorts and sends only the change.
