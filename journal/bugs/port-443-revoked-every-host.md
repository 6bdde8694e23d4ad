# Adding a host on port 443 revoked every node

**Found by** the tester of hosts, a model. With hosts on port 443, `nodes add` revoked every serving node, deleted its
folder and exited with 0. The same tester suspected that a copy such as `relay1.bak` would get a live certificate
revoked, and that a name in punycode would crash a drain. Both were so.

**Cause.** A node's folder was worked out by parsing its URL as if an operator had typed it, and a URL leaves out port
443. Worse, every command took any folder that it could not match for a leaver's.

**Fix.** The folder now comes from the URL's own host and port. A command retires only folders whose node file names the
node that it was given, and only under the name that Shoal gave the folder. `nodes tidy` alone looks at all of them. An
etcd member is never placed on port 443, since etcd needs a port in its URLs.

**Test.** `test_adding_and_draining_revoke_only_the_host_that_leaves` in `tests/cli/test_host_folders.py`.
