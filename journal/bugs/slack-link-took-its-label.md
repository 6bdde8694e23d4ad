# A Slack link took in its label

The tester of files, a model, found it. `<URL|open it>` gave a keyword that ended in `|open`, and a parameter after `&amp;` was
lost.

**Cause.** The scanner knew neither form.

**Fix.** A bar ends a link, as it may not stand in a URL unescaped, and `&amp;` parts parameters. The reader could have rewritten
the text, but texts are kept as they are, and relays send these forms too.

**Test.** `test_a_link_as_slack_writes_it_has_its_parameters_and_not_its_label` in tests/records/test_keywords.py.

**Cost and limits.** While a cluster has nodes of both releases, such a link has two keywords.
