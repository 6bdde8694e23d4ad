# Beside many small crews, ordinary talkers were a group

**Found by** a model that checked a record of requests against the promises. Beside nine crews of eleven, 42 talkers were reported in 4 of 24 quarter hours, on the chat's commonest words.

**Cause.** Where floods are much of a range, ordinary words look rare. So the floods are set aside and the rest is searched again. But every group with a tenth of the largest one's acts was set aside,
and beside small crews a false group is that large. It was then never judged against the talk alone. With 30 crews beside 2,000 messages, that happened in five scenes of six.

A sweep of text lengths showed a second way in. Fifty accounts with a text of 30 to 60 words sent a quarter of the messages and most of the words. No second search was made, and up to 64 talkers were reported.

**Fix.** A group is set aside only if it is a script of which the judge is 99% sure, or if leaving it would drown the rest again. The others must be found anew, and the least likely are left first.
Raising the tenth would not do, since a false group can be larger than each of a hundred crews. Groups that send half of the words now count as drowning too, which costs such a range a second search.

**Tests.** `test_talk_that_many_small_crews_drown_is_no_group` and `test_nor_is_talk_that_a_few_long_texts_drown` in `tests/detector/test_more_of_an_attack.py`.
