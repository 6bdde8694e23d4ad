"""From a request to two synced copies."""
