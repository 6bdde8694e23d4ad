"""Objects and batches on disk, and their repair."""
