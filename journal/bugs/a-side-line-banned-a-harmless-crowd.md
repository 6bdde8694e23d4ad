# A verdict took in a harmless crowd whose line its bots had also posted

**Found by** a model that tested the fixes to verdicts. Twenty bots posted a scam, and also entered a raffle. Their verdict took in newcomers, and banned all 30 people who entered the raffle in the next period.

**Cause.** A verdict's script was every line with the group's keywords that a quarter of its members had posted. Another group was taken to have that script if it shared any one link. Showing a crew's further scripts made that usual.

**What we tried.** If most of the ruled posts linked to one site, we left out those that linked only to others. That mended the scene, and a model that tested it broke it in three ways, so it was taken back.
The script is learnt from distinct posts, so it counted rooms and not messages, and a scam in one room still lost. Four bots of twenty could then make a raffle's line the whole script, which banned 30 people of 30 whom the old rule left alone.
And a crew with one line and two domains had none of its 20 newcomers taken in.

**Still open.** No count tells the line that the analyst meant from a side line. A safe rule would take from another group only if it has all of the script's lines, or let the analyst choose the script.

**Tests.** The last two in `tests/casework/verdicts/test_ruled_script.py` are expected to fail.
