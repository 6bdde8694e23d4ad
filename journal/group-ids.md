# Keeping a group's id

## The problem

A verdict is attached to an id, so an id that changes loses an analyst's work, and one that passes to other people
clears or accuses them. The lead changes at every refresh, old ranges are reissued after newer ones, and whatever names
the groups runs between the last sum and the publishing of the result.

## Options

Eight periods of generated traffic (10,000 users, seed 5, heavy outages) went through a three-node cluster. Its 36
planted groups were found 284 times in all.

| An id is | Groups that kept one id | Ids used |
|---|---|---|
| A hash of the members and keywords, as it was | 0 of 36 | 270 |
| A hash of the members | 28 | 60 |
| **Matched against remembered groups** | **35** | **37** |

The one change is in a pair of planted groups that use the same words: one of them was at some point reported under the
other's id. A verdict on the first would have shown on the second then. The generator's groups never change their
members, so drift, splits and merges are covered only by the unit tests.

## What is remembered

The plain design keeps each group's last members. It gives wrong answers for a reissue: when last period is published
again, "the last members" are those of the period after it, so joined and left run backwards, and the reissue then
overwrites the newer roster. Reading the earlier version instead would put another fetch on the refresh's path.

So each member carries a bit for each of the group's last 32 appearances. That is one roster's space for a stable
group, and a reissue replaces only its own bit. The state is stored inside each version, which makes it as durable as
the result and atomic with it, and needs no ledger key that could outgrow etcd's 1.5 MiB.

| 92 groups, 7,673 members | Matching and encoding | Stored, before compression |
|---|---|---|
| The same groups in every period | 11 ms | 225 KB |
| All new in every period, so that memory is at its limit | 22 ms | 943 KB |

## When the last version cannot be read

The first design tried the newest five versions once each, and then started from nothing. Whatever it skipped was lost
for good, since the next version builds only on this one. On the simulator one fault was enough: a lead that lost its
fetches and held no copy gave a group a new id, though three nodes had the last result.

| Option | Outcome |
|---|---|
| Wait until it can be read | Three dead holders would stop every refresh, and three lost disks would stop them for ever. |
| Look further back | Keeps older groups, but not those first seen in the skipped versions. With one lane every version has the same holders. |
| Keep the state in the ledger | At its limit it is 943 KB, written at every version, and the newest range's groups have no limit. |
| **Ask a mate, wait, go on, and merge later** | Built. |

If a mate can fetch the version, the fault is the lead's, and a stand-in takes over. Otherwise the lead waits 20 s, a
figure chosen to stay within the refresh's 30 s target, while the analysis runs. It then builds on the newest version
that it can read, and passes on the numbers of those that it skipped. Whoever can read one of them later matches the
groups that were taken for new against it, and adds their appearances to the old group's.

The older id wins, because it is in more versions and exports. A query never waits, and uses whatever can be read.

One round of merging was a wrong guess. A skipped version may have stop-gap ids of its own, and after two outages in a
row the simulator published a group as g-1, g-2, g-1, g-2. Merging now goes on through what each merged version skipped.

## A verdict on a stop-gap id

At first such a verdict stayed with the versions that had that id. On a three-node cluster, a group marked `coordinated`
during an outage went back to its older `watch` when its id was restored, and nothing said so.

| Option | Outcome |
|---|---|
| Move the verdict when the id is restored | Misses one given afterwards from an open page or an old version, and takes it from the versions with the stop-gap id. |
| Keep former ids in each version's memory | Reading a verdict would need a result, and so fail in the very outages that make stop-gap ids. |
| Only the lead notes the pairs | A query restores ids up to a period before the next version does, and would show the group without its verdict. |
| **Whoever restores an id first notes the pair in the ledger** | Built. About 30 bytes a group, once for each outage. Verdicts keep their keys and format. |

Each read of a verdict, and each look-up of a group, costs one more scan of the ledger, which is empty on a cluster that
has had no such outage.

The newest standing verdict wins, since its author saw the newer evidence. "The newest ruling" was rejected: an analyst
who undoes a slip on the stop-gap id would also withdraw an older verdict that they never saw. Clocks decide only this
once. The next ruling writes the merged past to each id in one swap, so it stands whatever its node's clock says.

A query during an outage may give an id that no version ever has. It is in no memory, so a verdict on it does not follow.

## The cost of finding a readable version

Looking further back tried each retained version in turn, on every query, until a lead published a readable one. A
limit on the depth would give new ids to groups that an older version knows. Remembering failures would delay the ids'
return. Instead, once the newest version fails, one scan gets the pointers, and each holder is asked once, all together,
which of them it has. Only those are fetched. If four of them fail too, a query is refused rather than given other ids.
A lead tries them all, since it does so once and must publish.

Seconds for a query of 30 messages on six nodes sharing three cores, with all 672 versions deleted from every disk. Each
figure is the median of five queries, and the two ways took turns on the same data.

| | Run 1 | Run 2 | Run 3 | Slowest query |
|---|---|---|---|---|
| Each version in turn | 1.19 | 0.99 | 1.35 | 1.62 |
| **Ask the holders** | 0.075 | 0.112 | 0.103 | 0.177 |

## Rules that were rejected

- **Keywords alone.** It would follow a campaign that burns its accounts, but two groups with the same words would
  share a verdict. The keyword look-up finds such a campaign without that risk.
- **Any group that contains most of the old one.** Twelve harmless people swept into a flood of 2,000 would pass it their
  `benign`. Containment counts only when the keywords agree too.
- **Putting the history inside each group.** A query over a published range would no longer equal that version's groups,
  so it sits beside them, by id.
