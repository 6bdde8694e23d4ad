# A long result named the next holders of its spammers' nicks

**Found by** a model that tested counting. Twelve innocents took twelve spammers' nicks in the second in which those left them. The long result had the innocents as the campaign's members, and `shoal verify --long` passed.

**Cause.** Two renames at one instant are one person's unless a line shows another holder of the middle name. The long result looked for such lines among one message of each person and hour. `verify` ran the same code.

**Fix.** An hour now keeps the first and the last time at which each name spoke under each alias. Those are all that the rule needs. The range resolves every one of them, and counts an hour again, with the whole range's names, if they fall into other people than the hour had. That also covers an hour that joined two people whom only another hour's line parts. `verify --long` counts every hour with the whole range's names, and joins nothing afterwards.

Putting the range's decisions into each hour's key would have been simpler, but every hour would then be counted again whenever such a rename left the range. Seats compare the range that their copies of an hour were named for, since one may have missed a recount.

**Test.** `tests/long/test_long_people.py`.
