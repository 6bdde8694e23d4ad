# A verdict took in a harmless crowd whose line its bots had also posted

**Found by** a model that tested the fixes to verdicts. Twenty bots posted a scam, and also entered a raffle. Their verdict took in newcomers, and banned all 30 people who entered the raffle in the next period.

**Cause.** A verdict's script was every line with the group's keywords that a quarter of its members had posted. Another group was taken to have that script if it shared any one link. Showing a crew's further scripts made that usual.

**What we tried.** If most of the ruled posts linked to one site, we left out those that linked only to others. That mended the scene, and a model that tested it broke it in three ways, so it was taken back.
The script is learnt from distinct posts, so it counted rooms and not messages, and a scam in one room still lost. Four bots of twenty could then make a raffle's line the whole script, which banned 30 people of 30 whom the old rule left alone.
And a crew with one line and two domains had none of its 20 newcomers taken in.

**Fix.** No count tells the line that the analyst meant from a side line, so none is chosen. The script notes the lines that four fifths of the ruled members all posted, and a newcomer must have posted each of them.
Lines that share most of their words are one, so a crew with two domains loses nobody. The testers' five scenes now ban none of the 30 entrants, and all of the new bots that do what the ruled ones did.

We first meant to ask this of another group's keywords. But ruled bots that go on entering the raffle give the crowd's group their own id, and keywords are cut at 20. So it is asked of each person.

**Cost.** Where all the ruled accounts posted two lines, a new account that has posted only one stays unruled, and opens the row.

**What is left.** A side line that has most of the scam's words is the same line. And if over a fifth of the ruled accounts posted only the side line, the analyst has banned people for just that.

**Tests.** The last three in `tests/casework/verdicts/test_ruled_script.py`.

**A second tester** showed that a scam in two wordings left the side line as the only staple, so all 30 entrants were banned again. If four fifths of the ruled members posted something beside the staples, a newcomer now must have too. `test_a_side_line_is_not_the_script_although_the_scam_has_two_wordings` failed before that. If the side line has two wordings as well, there is no staple, and any one line is still enough.
