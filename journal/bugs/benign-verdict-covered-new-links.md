# A benign verdict covered links of three ordinary forms

**Found by** the tester of clients, a model. A link with a parameter and no path, one to an IP address and one under a
punycode domain each left a benign verdict standing.

**Cause.** The pattern for a site knew only a name with an alphabetic ending, followed by a slash or a port.

**Fix.** It also takes addresses and punycode, and any keyword with a path or a parameter, which only a link keeps.

**Test.** `test_when_a_group_says_something_else` in `tests/casework/test_kept_cases.py`.
