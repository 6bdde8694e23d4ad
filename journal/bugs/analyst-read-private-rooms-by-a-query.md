# An analyst read private rooms through a query

**Found by** a model that tested erasure and access. A token that was refused a search read all 33 messages of three relatives, from the case file of a query inside their rooms.

**Cause.** A room query lists any three people with words of their own as a `conversation`, with no judge. Evidence and case files gave every group's messages to analysts.

**Fix.** Both calls refuse a conversation unless the token may search, also when they answer from a kept case. `shoal group` and the console then show the group without its
messages, and say why. An answer with its messages left out was rejected, since `messages: null` already means that they have expired.

**Test.** `tests/access/test_private_text.py` makes every reading call with every lesser role, and looks for the text in the answers.
