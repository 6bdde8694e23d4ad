# A far clock's rename applied hours early

The documents admitted it. A relay was five hours slow, and people in the ranges between were called by the names of strangers who took theirs later.

**Cause.** A range read the right aliases only where it read the right copies of its own messages. A wrong alias from before the range goes on applying, and its right one lay elsewhere.

**Fix.** A range reads every alias up to the last stretch in `copies_elsewhere`, and that stretch now reaches the right copy of any earlier wrong alias. So `verify` and evidence need
nothing new. The lead makes the ranges that can outvote the clock first, and a clock's first finding queues every later range once.

**Wrong guess.** I first meant to queue the ranges between at every vote. A clock that is five hours off would then have twenty ranges counted again in each period.

**Tests.** `test_its_renames_apply_in_no_range_before_their_time`, and `test_a_far_clocks_rename_in_an_earlier_range_takes_nobodys_name`.

**Cost.** While such a clock is known, a reissue or query reads one more slot, and the aliases of the windows up to it.
