"""A process beside the node that carries a refresh's payloads, however busy the node is. See journal/courier.md."""
