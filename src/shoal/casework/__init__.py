"""What analysts do with results: check the evidence, look names up, decide, and export."""
