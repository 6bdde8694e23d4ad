# Backlog was shared unfairly

In a drill of a day's backlog, which a developer (a model) ran, one sender waited 554 s. The queue was first come, first served, so a sender's
share was its number of requests, and one that was turned away went to the back again.

The queue is now fair by bytes. A sender is an address and the relay of its first records. When too many wait, the request of the sender who
has had most is turned away. `tests/windows/test_backlog_queue.py` shows it.
