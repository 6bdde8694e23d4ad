# An update of a backup with a damaged description dropped its messages

**Found by** a model that tested the operator's tools. After one flipped bit, an update exited with 0 and left none of 2,000
messages.

**Cause.** Only the description said that the backup had messages.

**Fix.** The command says that the description is damaged, and goes by the objects in the folder. One from a later release is
refused.

**Test.** The same as for [the other fault of updates](update-destroyed-the-only-copy.md).
