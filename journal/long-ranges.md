# Long ranges

## The problem

The time axis has 64 bins, so a day's are half an hour wide. Groups that act in waves a minute apart then look like
people with a habit. Of ten groups that every quarter hour of a generated day shows, the day showed three.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| More bins | A bin is six bits of every key in the screen, and each refresh would pay for wider keys. |
| Join the published results | `analyze` has none, a query may be for some rooms, and they hold no slow campaign. |
| Search the whole, then each quarter hour, and join what they find | Twice the work, and a refresh's round trips for each part |

Quiet quarter hours are joined until they hold 500 messages, and there are at most 200 parts. Otherwise a month of one
site's chat would be 2,880 runs on a handful of messages each.

## Joining

The same people are one crew whatever they say; the same script is one campaign whoever says it. But two crews can share
a script, and now and then a part reports them as one. So crews that most parts tell apart stay apart, and crews seen in
more parts are settled first. A find that they already cover adds nothing.

My first rule kept anyone who was in a tenth of a crew's finds. One blend in four finds then joined two crews for good.
A member now needs a third, and the whole range has no vote.

## Result

Single runs on a busy machine, with the hand-set judging rules.

| Input | Outcome |
|---|---|
| The generated day: 1,000 users, 2.3 million messages | 10 of 10 groups, and no other |
| `analyze --central` on it | 54 s and 2.0 GB |
| On three nodes | The same groups, in 92 s and 3,186 hops |
| Gitter, month by month, up to 21,000 messages each | At most 3.4 core-seconds a month, against 0.4 for the whole alone |

The hops are the price: across regions a day's query waits minutes. The parts are independent, so they could share their
round trips. That is not built.
