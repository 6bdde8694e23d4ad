# An erased person's backlog under a new name was given to somebody else

**Found by** the tester of the operator's tools, a model.

**Cause.** Her late alias was rejected and forgotten, so the messages under it went to the name's earlier holder.

**Fix.** The alias is saved as a stand-in's, and the messages that come with it are refused. Widening the erasure itself
was rejected: any relay could then destroy anybody's messages, by an alias to an erased name.

**Later requests.** At first these were saved as the stand-in's, since no other node knew of the alias. Now the name's hash
goes into the ledger before the alias is saved. A message from before the erasure under a listed name is looked up in
the saved aliases, and refused if it is hers. Keeping times in the ledger instead was rejected, since it would miss a
next holder whose alias another relay had already sent.

**Cost.** A request that has records from before an erasure reads the ledger once. One that has a listed name also asks
every lane for aliases. A next holder's line that overtakes their own alias is refused, with the reason, as it is under her
other names. If the aliases cannot be read in ten seconds the line is saved, since a waiting relay holds up everybody's.

**What is left.** A line that overtakes the rename cannot be told from a stranger's, and is acknowledged. Erasing her
again by her own name finds the stand-in, and takes it.

**Test.** The tests with `late_rename` in their names in `tests/erasure/test_finding.py`. One is expected to fail.

## What the tester of this fix found

The tester is a model. The tests are in the same file.

**A slow relay's copy of a known rename** was taken for a new one, and the lines of the name's earlier holder were refused. Judging the copy by stamps, as a result
does, failed: the vote on that relay's clock may not have been held yet. So a rename between the same names as a known one lists nothing.
If it was a real one, the lines under it are the stand-in's until a second erasure.

**Renames that had been saved before** the late one were not followed. They are now, at the cost of reading aliases when a name is first listed.

**The next holder of a name that the late rename freed** was refused, under that name and each that he went on to. The ledger now notes the freeing. His rename
from the name is refused and not given to the stand-in, so his later lines are saved as his own.

His lines under the freed name itself are still refused, and a test is expected to fail. Every crew and every seal filters by the erasure's entry, which
nodes read once. Changing it would need another round of steps, or a node that had not seen the change would drop a line that had been acknowledged. We did not try that.

**A next holder's line that overtakes their own alias** is, when it arrives, just what a line of the erased person would be. We weighed this again and kept the refusal.
The sender is told, and can send the line again once the alias has come. Saving it would keep an erased person's text and tell nobody.
