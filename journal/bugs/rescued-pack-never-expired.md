# A rescued pack never expired

The simulator found it, on seed 500008, once the timing of reissues had changed. A bit had flipped in the slot of a pack's only row. The object matched its digest, so it was rescued
into a new pack, which took its place from that slot. Expiry and the lane's manifest never looked there, and the messages stayed on the disk.

What is rescued now keeps the place of its old pack, which the file's name gives.

`test_an_object_whose_slot_has_rotted_in_the_table_still_expires` shows it.
