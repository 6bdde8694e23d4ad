# A founder with a fast clock put off every result

A model's review of the code let a node whose clock was two hours fast reach the new ledger first. The calendar
began two hours ahead, every record was saved as late, no result came, and status said healthy.

The first slot came from the founder's clock alone, and closed slots never open again.

Waiting for a second founder was the obvious cure, but then the first host of a cluster would not become ready by itself.
Instead the start can be taken back while no slot has been opened or closed. A node that is sure of the time moves it
earlier, and no record is taken until a second clock has agreed with it. Status reports a calendar that is ahead.

`test_a_founder_with_a_fast_clock_is_outvoted` shows it. The simulator's check that the calendar never goes back now allows
this one move, and only while no slot has been opened or closed. A new cluster's first records wait for one probe.
