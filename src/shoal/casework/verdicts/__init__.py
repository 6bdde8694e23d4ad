"""The log of decisions about people, and all that follows from it. See journal/one-log-of-decisions.md.

`entries` says what the log holds, and `log` stores it. `standing` is the pure function from the log to who is covered
by what. `people` gives names to its numbers, and `book` joins the two into the views that everything else reads.
"""
