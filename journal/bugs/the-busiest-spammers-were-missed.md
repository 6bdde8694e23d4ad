# The busiest spammers were missed

**Found by** a model that tested appeals. Eight accounts that each posted a phishing line 200 times were no group, although they were at 100 times.

**Cause.** Each entry's share of a keyword's energy was cut to a whole number before the sum. The more often a word is said, the smaller each entry is, so they all became 0.

We then swept crews of 5 to 500 accounts, with 10 to 2,000 posts each and texts of up to 400 words, over generated and real chat. That showed three more ways in which posting more hid a crew.

| What was missed | Cause | Fix |
|---|---|---|
| The line above | The sum of whole numbers | Each fraction is carried to its user's next entry, so any split of users still gives the same sum. |
| Five accounts with a bare link or a name 300 times each, or a padded link 40 times | A keyword's mass stopped at two repeats, while its user's total grew with the root of their messages. | Beyond 12 repeats, the mass grows with their root. |
| Fifty accounts with a bare link 140 times each | An act's odds are divided by its sender's messages, and multiplied by at most eight expected acts. Each act that was lost made the link look commoner, and lost more. | A member is expected to have at least a fifth of the mean acts. |
| Forty accounts with a link in half of their 300 messages | One word in under half of a sender's messages counts as ordinary talk in the last round, so the link looked common. | That does not hold for a link that they post over 12 times. |

For the second row, we first weighed a busy user as a sample of their messages with 32 repeats. That found the bare links, but not the padded ones.

**Still open.** Where seven tenths of the talk falls in two minutes, a crew that posts evenly looks as if it kept to the other times. Two to four of a hundred members, whose posts fall in the rush, are then left out or are a second group.
That does not grow with the crew. We did not try a fix. A crew whose members chat in one room, write nearly all of its talk and put a link in half of their lines is taken for a crowd at any size.

**Tests.** `test_a_crew_is_found_however_large_and_busy_it_is` in `tests/detector/test_more_of_an_attack.py`. `test_a_crew_that_posts_evenly_beside_a_rush_of_talk_is_found_whole` in `test_open_errors.py` is expected to fail.

The search for conversations, which accuses nobody, keeps its old sums. Carrying its fractions too took one subject's F1 to 0.89, under the 0.9 that its test asks.
