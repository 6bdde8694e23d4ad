# The audit log cut calls short, and took different reads for repeats

**Found by** a model that tested erasure and access. Five long calls left two events, and neither said which group or person was read.

**Cause.** A call was cut at 1,000 characters, and repeats were found by comparing the cut events.

**Fix.** The call is kept whole, and a repeat must have the same whole body too. Writes and parts are bounded by size as well as by count. A search, a conversation and a
watch's matches also log whose messages they showed, since their addresses do not say.

**Test.** The last in `tests/access/test_audit.py`.
