# A masked link's label ended a rule at the upgrade

**Found by** a model that tested the new reading of links.

**How it showed.** A rule of 0.5.0 for `[raffle.example/enter](https://forms.example/r1)` stopped hiding that text.

**Cause.** That release stored only the target, so the label was a new link.

**Fix.** New rules say that they have every link. One that does not allows an address that is only ever the label of a link that it vouches for, as it did before. Allowing that for all rules was rejected, since a client without Markdown opens the label. A benign verdict [needed another fix](label-ended-an-old-verdict.md).

**Test.** `tests/search/test_links_after_upgrade.py`.
