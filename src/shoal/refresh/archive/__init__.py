"""Published results, and what each passes to the next."""
