"""Long results: campaigns over days, found in summaries of each hour. See journal/long-results.md."""
