"""What every node does in a refresh or a query."""
