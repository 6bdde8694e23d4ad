# A greeting hid a crew's phishing

**Found by** a model that tested appeals. Ten bots that were ruled benign went on greeting, and added 80 phishing posts. No keyword or sample had the link, so the verdict did not lapse.

**Cause.** We first blamed only the rule that drops a candidate with the same people as another. Mending that changed nothing in five scenes, because the lure never became a candidate. It was followed as a lead of the greeting, and the last
signature then dropped its messages for not resembling most of the acts.

**Fix.** The last round of learning also follows the links and words that are the members' own but are not in most acts. If the judge accepts such a script, or a candidate that was dropped as a repeat, its words and acts join the group.
It can add no member and make no group, so the judge was not refitted. A group of several parts keeps each part's link among its keywords, and the samples have each link.

**Left.** A second script must pass the screen, and five members must post it. Long results and groups with no keywords are unchanged.

**Test.** `tests/detector/test_further_scripts.py`.
