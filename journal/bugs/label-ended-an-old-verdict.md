# A masked link's label ended a benign verdict at the upgrade

**Found by** a model that tested the new reading of links.

**How it showed.** A verdict of 0.5.0 on `[raffle.example/enter](https://forms.example/r1)` lapsed.

**Cause.** That release kept only the target, so the label was a new link.

**Fix.** A new node reads the verdict's kept case, and adds to its basis the labels that most members posted. Marking labels in every result would have changed results and group records for one upgrade's sake. The price is that each new node reads those cases once during an upgrade, and that an alert can come first.

**Test.** `test_a_benign_verdict_covers_the_label_that_it_was_given_on_and_no_other_page` in `tests/search/test_links_after_upgrade.py`.
