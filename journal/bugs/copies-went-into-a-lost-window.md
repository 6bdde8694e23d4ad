# Lines that were sent again went into a lost window

**Found by** a model that tested saving and sealing. After two disks were lost and rebuilt, 1,030 of 3,000 lines that were sent
again got 200 and could not be read.

**Cause.** The surviving owner remembered that two members had them, so it did not ask the crew.

**Fix.** An owner that has only copies sends its crew an empty batch, unless that has confirmed one in the last second. Blank
members answer "closed", and the lines move on. Going by the epoch alone would have missed two damaged disks, which begin none.

**Test.** `test_a_record_that_is_sent_again_is_not_acknowledged_into_a_window_that_can_never_be_sealed` in
`tests/simulation/test_survivors.py`.

**Cost.** Copies now need a working crew, as new records do.
