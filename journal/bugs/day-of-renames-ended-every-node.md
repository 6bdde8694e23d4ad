# A day of renames ended all three nodes of a crew

Models that tested stress and counting saved 600,000 aliases in one lane, on nodes of 1 GiB. At midnight each node's child ran out of memory making the day's checkpoint, and
the nodes exited, again after every restart.

Working an alias out took 1,200 bytes, where the quota charges 280. A day can also hold many times what the quota lets be retained at once.

The names are now worked out in pieces, and only their columns are kept. The file is as before. A day that counts for over an eighth of the node's memory keeps its
hours' checkpoints, since its own could be made but not read.

The quota is checked before each batch, so a window's first batch always passes. That is how so many got in, and it stays.

`test_a_checkpoint_is_made_in_the_memory_that_the_quota_charges_for_its_aliases` shows it.
Three nodes of 1 GiB also took 7 million aliases in a day, and their own processes peaked at 450 MiB. A cluster of 0.5.0 whose nodes had all exited came back healthy on this release.
