# Later verdicts covered a bystander

**Found by** a model that tested casework. Models that tested the console saw it too, also when two analysts saved in
turn.

**Cause.** A member list had only those who were shown, so an exception lasted only while its person was in the group.
Only some clients carried it over at all.

**Fix.** The node carries every exception over, until `include` names the person. The console sends only what the
analyst has ticked or unticked herself.

**Test.** `test_earlier_members_stay_covered_and_an_absent_bystander_stays_out` in
`tests/casework/test_ruling_again.py`, and `tests/casework/test_decisions_model.py`.
