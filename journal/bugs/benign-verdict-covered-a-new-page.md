# A benign verdict covered a new page on a known site

**Found by** us, and admitted in the manual. The tester of clients, a model, also found three more forms of a new site that passed:
a final dot, a top-level name with combining marks, and an address as one number.

**Cause.** Only sites were compared, to spare feeds that link to their next page.

**Fix.** Nothing but the page itself tells a feed from a bot that has moved to another short link, so any new link now asks for a look.
Links are compared exactly, since look-alike paths are different pages. A group that has lost all its keywords is changed too.
Verdicts of 0.3.0 keep their meaning, or the upgrade would announce every benign feed.

A tester of this fix, a model, found two faults in it. A changed group with no keywords stopped the webhooks, on an empty list of new words. And
dates were taken for addresses. A keyword cannot tell `http://3232235777` from the number, so now only nine or ten digits ask for a look, and never as a new site.

**Cost.** A feed stays marked as changed until it is put on the allowlist. The webhook hears of that once.

**Test.** `test_a_benign_verdict_covers_no_new_page_and_no_second_crew_unless_an_earlier_release_gave_it` in `tests/casework/test_kept_cases.py`.
