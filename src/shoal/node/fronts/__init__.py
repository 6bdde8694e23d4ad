"""Child processes that take over TLS, HTTP and parsing when live records are too much for one core."""
