# Two relays with one wrong clock outvoted the right ones

**Found by** two record testers, both models. One saw it in a random network, and the next showed it on a plain cluster.

**How it showed.** Two relays of eight were 890 s slow. All eight were listed as wrong, and most messages took the slow time and
counted in the period before. With seven relays that all saw everything, 845 of 4,500 messages took the slow time.

**The cause.** Each message had its own vote, and two lost votes made a finding however many said the opposite. Where two slow relays
and one right one saw a message, the right one lost. In heavy traffic that also happens when one node stamps a message and another does
not. Once both sides were blamed, no copy was right, and the earliest counted.

**The fix** (`_upheld` in `identity/vote.py`). A ballot now carries the relays that cast it. A vote is void if its relay has just the
opposite error by the votes of more relays, and a ballot needs two votes that stand. A quiet range may hold no such message, so two
voters are also void if both have a stored finding with that error for that time.

| Option | Why it lost |
|---|---|
| Blame the smaller of the two groups of relays that share an error | Two hubs could then no longer outvote ten lagging relays at the edges. By reasoning. |
| Void the vote of any relay that has a finding | A finding reaches a horizon past a correction, so three relays would have no majority meanwhile. By reasoning. |
| Count the suspects of far clocks as findings | The right relays are suspects too, by the same mistake, and nobody would be outvoted. By reasoning. |

**A wrong guess.** After the fix, one random network had a version two messages short of its query. I took that for a lost reissue. The
range was still in the lead's queue on a loaded machine, and the check had not waited for it.

**Tests.** tests/identity/test_shared_errors.py. Twelve of them fail without the fix, and one guards a slow and a fast relay.

**The cost.** A ballot carries up to 32 marks between seats. Nothing stored changes.

**What is left.** If the wrong relays are never the minority of any message, they are the only majority there is, and their time counts.

**A regression.** The tester of this fix, a model, showed that two late stamps by one of two right voters saved a slow relay. A ballot is now
void only if all its voters have lost (`test_one_voters_lag_elsewhere_does_not_save_a_slow_relay`). So both wrong relays must have been
outvoted somewhere. The test of the larger side now has such messages, and its first input is expected to fail.
