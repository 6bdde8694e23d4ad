"""The analysts' queue: one row for each group, across all retained results. See journal/queue.md."""
