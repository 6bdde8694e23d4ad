# A node of 0.3.0 said healthy while an upgraded one was catching up

**Found by** the tester of the operator's tools, a model. In a mixed cluster it rebuilt an upgraded host, and asked an old node for status.

**Cause.** The catching up was only in a new field, which 0.3.0 neither reads nor passes on.

**Fix.** Until the upgrade is finished, a node that is catching up also reports at least one copy short, which every release takes for a trouble.

**Test.** `tests/node/test_mixed_status.py`.

**Cost.** Meanwhile `copies_short` can be 1 where no sealed object is lacking. A node of 0.3.0 still does not report its own catching up.
