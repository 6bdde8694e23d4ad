# Gzip's mark refused a whole batch

**Found by** a model that tested the HTTP interface of release 0.6.0. A log had one damaged line that began with the bytes 1f 8b. When that was the first of a batch, the 500 good lines behind it were refused too, over HTTP, from a pipe and from a feed.

**Cause.** A node took any body that began so for gzip without its header, and refused it before reading a line.

**Fix.** The body is read as lines first. It gets that refusal only if nothing was saved and its start really unpacks. Unpacking alone would be no proof, since the damage may be a real piece of a compressed log.

**Test.** `test_a_first_line_that_begins_like_gzip_is_only_one_bad_line` in `tests/node/test_bodies.py`.
