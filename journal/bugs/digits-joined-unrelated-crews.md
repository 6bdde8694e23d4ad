# Sites that differ in digits joined unrelated crews

**Found by** a model that tested casework.

**How it showed.** Two crews with no account or word in common, which linked to `slow0.example` and `slow1.example`, were one group of a long result.

**Cause.** A domain without its digits counted as a site, and a shared site joins crews.

**Fix.** It now counts as a name, which can mark a crew that numbers its domains but joins nobody. The domain itself is the site.

**Test.** `test_two_scripts_are_joined_by_one_domain_but_not_by_domains_that_differ_in_digits` in `tests/detector/long/test_groups.py`.
