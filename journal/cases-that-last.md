# Verdicts that know what they were given on, and cases that outlast their messages

Two trials showed that a verdict was only a label on an id. Quiz bots that were ruled benign posted a phishing link an hour
later, under the same label and with no alert. And a case file that was exported 25 hours after a verdict had no messages,
with no warning.

## When a benign verdict lapses

| Option | Against it |
|---|---|
| Give the group a new id when its words change | The id is how an analyst learns that these are the same accounts. A ring that changes its script would shed its verdict. |
| Let benign verdicts expire after a time | It is silent until then, and afterwards nags about bots that never changed. |
| Compare each range with the one before | A slow change is never caught, and the answer depends on which versions exist. |
| **Record the keywords with the ruling, and compare when a report is read** | Chosen. Stored versions do not change, and the commands and the nodes share one function. |

Half of the keywords must be new, since a group's weakest keywords vary between ranges. That rule alone would let accounts keep
their quiz and add one link, so a link to a new site is enough by itself. Links compare by site, or a news bot would lapse
at every story. Neither threshold was measured on real bots. A bot whose words really change every period belongs on the
allowlist. A link to a known shortener that hides a new target is caught only if the words change too.

The ruling is tied to the version on the analyst's screen. Taking the latest would have vouched for a campaign that began while
she was reading.

Verdicts from earlier releases get their keywords from the newest range that had ended when they were given. The first version
of this rewrote the ruling. That changed its revision, so a client that had read the verdicts before the upgrade was refused for
a conflict that nobody had made. The keywords now go under a key of their own.

## Where a case is kept

| Option | Against it |
|---|---|
| Keep the windows that hold the group's messages | A group of 100 touches most lanes, so it would keep everybody's messages for good. |
| Put the case in the ledger | A write holds 1.5 MB, and the ledger would hold users' text. |
| **An object on a lane's crew, with a pointer in the ledger** | Chosen. Repair, draining and scrubbing already work on any catalog of objects. |

Windows and results expire, so a copy whose writer died is removed in time. A case never expires, and a draining node does not
leave while it has any copy. So the pointer is written before the object, and forgetting a case only marks its pointer. Every
copy on a disk then has an entry that says whether it is wanted.

Withdrawing a verdict keeps its cases, because a slip of the hand would otherwise destroy the only evidence.

## Knowing a ring again

What one version passes to the next is copied into every version, and is bounded at 50,000 names. Pinning ruled groups there
would have made every version larger for good, and a query's group is never in it. So the members of ruled groups are in the
ledger. The lead reads them while the seats work, and a cluster with no verdict pays one read for each refresh. A lead that has
not seen the latest change reads them all, about 2 kB for a ring of 100. That was not timed with thousands of rings.

Two things were not foreseen:

- A ring that returned used to be `new`, and so was announced. Once it was recognised, it came back in silence. It now has an
  alert of its own.
- A ring that was ruled on under a stop-gap id kept winning that id back from the group's own. Ruled groups are now read under
  their current ids.

A group from a query inside rooms is stored without its keywords. The loose match by keywords would otherwise pass a verdict on
11 members to all 120.

## Undo

Release 0.2.0 says that `DELETE` withdraws a verdict, and that every call is safe to repeat. Going back one verdict is not safe to
repeat, so it is a separate parameter that needs the revision. It is stored as a copy of the earlier ruling, which 0.2.0 reads as
the standing one.
