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
