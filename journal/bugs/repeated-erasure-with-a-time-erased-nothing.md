# A second erasure with the same time erased nothing

**Found by** a model that tested the operator's tools. The person had spoken again. The command said that it was done, and all 20 new messages stayed.

**Cause.** A request with a time was always taken for a repeat of an earlier one like it, since with the aliases gone it could find somebody else.

**Fix.** It is a new request if the name was still theirs when they were erased, and its holder has messages now.

**Test.** The first in `tests/erasure/test_afterwards.py`.
