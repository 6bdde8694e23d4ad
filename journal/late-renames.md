# Who a decision is about, when a rename arrives late

## The problem

A label said "whoever had this name when the range ended", as far as that range knew. A rename that arrives later changes who that was. A model that checked clients' records showed it on 0.6.0, and it was the same on this release:
the renamed bot was unruled, and the next holder of its name was `coordinated`.

## The options

| Option | Why it was not chosen |
|---|---|
| Take the holder at the range's start | It only moves the fault. If the rename came early in the range and the new holder posted, the innocent first holder gets the verdict. The test has both orders. |
| Put a time for each member in every result | It would serve group ids and accounts too. But it changes the result's format, what the seats send, long results, made groups and erasure, and about doubles a flood's result. We did not build it. |
| Read the messages before the verdict is written | A verdict on 50 groups would wait for 50 recounts, and one during an outage for its time limit. |
| Look at the messages only once a late rename is noticed | It writes nothing in the usual case. But every view is wrong between the rename's version and the correction, which is just when an analyst looks. |

## What we chose

A verdict's case is made from the members' messages anyway. Just before it is stored, one write gives each of its people a time at which they spoke, and a label then means whoever had the name at that time. It is the median of their messages
near the group's keywords, so a greeting by the name's other holder does not decide. A single verdict waits for its case, so the time is usually there when the analyst is answered.

Results know somebody who has taken their name back by their first tenure of it. So their time is moved into that tenure, which the aliases show.

## What it costs

People who are ruled on for the first time are written to the log twice, once with the verdict and once with their times. A repeated verdict writes nothing more. Member lists have a new field, `spoke_at`.

## What is left

- Between a verdict and its case, and for good if the messages had expired, a label still goes by the range's end. So do the verdicts of earlier releases.
- Those whom a group's maker left out [get such a time too](bugs/a-late-rename-undid-a-makers-choice.md).
- So do [the allowlist's names](bugs/a-late-rename-moved-an-allowlist-entry.md), if they are members in the newest result.
- Watches, erasures and group ids do not use these times.
