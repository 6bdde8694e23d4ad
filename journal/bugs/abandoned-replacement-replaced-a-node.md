# A replacement that was given up replaced a healthy node later

**Found by** the tester of the operator's tools, a model. `nodes add NEW --replace n3` was stopped before NEW started. A
plain `nodes add NEW` then replaced and revoked the healthy n3, and until then every `cluster.json` listed n3 at the
wrong address.

**Cause.** The command wrote the replacement into the deployment before it had happened, and a later run trusted that.

**Fix.** A node's address in the deployment is taken from the cluster's roster, and a replacement is written only once
the roster has it. A plain add retires the folder that was made for the replacement, and gives the host a new name.

**Test.** `test_a_replacement_that_was_given_up_replaces_nobody_later` in `tests/cli/test_host_folders.py`.

The tester of that fix, a model, found that `nodes tidy` then took a pending replacement's folder for a leaver's. It now leaves a
folder that is newer than its node's own, and the same test covers that.
