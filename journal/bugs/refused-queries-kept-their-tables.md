# Refused queries kept their tables

The tester of stress, a model, asked one query that was too large again and again. Each got its 400 and left 66 MiB in the node.

A table's file closes when its object is collected. A task that fails or is cancelled holds its traceback, whose frames hold the task and
the tables. Only the cycle collector frees those, and it counts objects and not bytes, so it did not come for many minutes.

Clearing the one traceback would leave those of the cancelled tasks, and tables are shared with the cache and other seats, so a seat cannot
close them itself. A seat that ends in any way but success now reports the bytes that it had read, and each 16 MiB of them starts a
collection. `test_a_query_that_is_refused_gives_its_tables_back` shows it, with the automatic collector off.
