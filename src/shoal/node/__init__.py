"""The node process: transport, routing, HTTP and the console."""
