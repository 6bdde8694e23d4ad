# A pool has an id of its own

## The problem

A long result puts together everybody who posts one link. Release 0.5.0 wanted one id and one row for a campaign, so the groups that it pooled gave up their
ids for good. But an id carries a verdict, a claim and a standing with a rule. Testers showed eleven wrong answers from this, with default settings and no fault.

## Options

- **Go on joining ids, but not where one has a verdict.** It was not built. Two unruled crews that are joined can each be ruled on later, and the second verdict overrules the first.
- **Never share an id between the series.** It was not built either. Every lasting crew would have two rows and need two verdicts.
- **Share an id if two thirds of the larger group are in the smaller.** That is not enough: 40 benign entrants are 73% of a pool that also has 15 thieves.
- **Also require that no other known group of strangers is in it.** This was chosen. It is in `refresh/archive/pooling.py`.

## What follows

A row shows the period if a period and a long result end together. The other choice would bring a campaign's slow members into the queue sooner. But an analyst
who read the latest version and named no place would then rule on people whom she had not seen. The cost is in the known issues.

A pool's row has all its members, so that it agrees with the report. Taking the ruled parts out of it would have made the queue's verdict and the command's differ again.
So the row is whole, and is open only if it adds something. The five stragglers that a harmless crowd may have are the least that the detector reports. That number was not fitted.

Escapes are stored only for groups that had been hidden, and excuses only for those that fit a rule. Listing every group that a rule did not hide would put each
version's ids in the ledger.

## Parting the ids of release 0.5.0

Its entries do not say whether an id gave way as a stop-gap or as a part. So each join is judged by the people whom both ids had before it, from the retained
versions, member lists and cases. The ids, the rulings and the events change in one write. Parting the ids first would have let the cleaner of member lists drop
those whose rulings were still under the other id. The records are made anew afterwards, without the appearances in which strangers had the id.

Published versions never change, so one that gave strangers the id still does, and marks them all as unruled. A join stays if nothing is left of one side's people.

Every new field is one that 0.5.0 passes over, so none of this waits for a format level.

## Costs

A verdict on a long result reads the group's messages before it is written, and not after. A further verdict is refused while the last member list cannot be read.
A change of the allowlist has every verdict compared again. None of these was measured.


## Kin, and what the two series tell each other

Exceptions first followed a pool's list of parts. That list is only the newest long result's, and a query has none. Now two groups are kin if over half of the
smaller is in the larger, by the member lists or by the records. An exception for every group was rejected: "he is not one of our bots" would spare him in an unrelated scam.
Each verdict now scans the verdicts and reads every list that has exceptions, which are cached. That was not measured.

A long result has a whole day, so comparing it with a verdict would reopen a row for what the analyst has just dealt with. Only what no period, and no long result
up to the verdict, has had is a change. For the same reason not every departure from a rule in a long result counts in periods: in a day, three members of any crowd link to one site.
