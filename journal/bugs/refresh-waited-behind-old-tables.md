# A refresh waited behind tables that were out of date

A developer, a model, dumped the waiting tasks of a node whose refresh had taken 125 s on a saturated core. Nearly every record was late, so
each seal queued a new table for every slot that it added to. The queue outgrew the core, and the refresh stood at its end.

Only one table for each core is now made ahead, and the list is drawn up again after each seal.
`test_a_refresh_waits_for_only_one_of_the_tables_that_are_made_ahead` shows it.
