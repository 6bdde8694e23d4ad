# Exports lost the targets of masked links

**Found by** a model that tested clients and files. A search found 0 of 60 messages from a Telegram export, and a rule for the label's site hid their group.

**Cause.** Telegram and Matrix keep a link's target beside the text, and the readers took only the text.

**Fix.** Each target that the text does not show is added at its end. Matrix's mentions and quoted replies are left out, or a reply would carry the link that it warns of.
Messages that are saved already cannot be mended, since their targets were never sent. A table's cells are not searched for targets.

**Test.** tests/records/test_masked_links.py.
