# With overlapping ranges, an old backlog reached only one of them

**Found by** the tester of the core, a model.

**Cause.** The floor kept only the last range that holds the oldest time which is accepted. The earlier ones had lost their look-back, and could not be made again.

**Fix.** The floor keeps the first such range. **Cost.** Where ranges overlap, messages stay on disk up to one horizon longer. By default nothing changes.

**Test.** `test_a_backlog_at_the_edge_of_retention_reaches_every_range_that_holds_it`.
