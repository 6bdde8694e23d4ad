"""Finds coordinated user groups in chat spread over many servers."""
