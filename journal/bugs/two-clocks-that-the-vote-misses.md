# Two wrong clocks that the vote misses

**Found by** the record tester, a model. Both are still open, and tests/identity/test_unfound_clocks.py has a test for each that is
expected to fail. I reasoned about fixes, and built none.

## A relay that knows everybody by another name

A bridge calls `u7` `guest7`, and aliases say so. With its clock an hour slow, 300 messages counted as 600. At 30 s, 15 of them moved to
the period before. One name that it shares with the others is enough to outvote it.

A stamp's key is a hash of the name, id and room, and a name decides its lane. So the two sides' stamps have unlike keys on different
nodes. The vote cannot wait until names are resolved, because resolving them goes by the findings. A fix needs a second vote after that,
and a search for far clocks across lanes. Both change the stored stamps, which was too much to add safely at the end.

## A far clock that returns from a silence

A relay that was known to be an hour slow sent nothing for two periods, and then went on. Until the next refresh, a listing put 20 of 30
messages under another person, since that relay's renames were taken as right. The next refresh mends it.

Its finding had lapsed, and a query's own vote does not read the windows an hour earlier in which its new stamps lie. Carrying every far
finding on for as long as it is stored would mend this. But nothing records that a clock has been corrected, so for a day each query of the
present would list a right relay as wrong.
