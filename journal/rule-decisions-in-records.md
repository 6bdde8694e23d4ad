# What a rule decided is in the group's record

## The problem

Decisions were kept only with their versions. To say whether a row was hidden, the queue searched the retained ones of both series for the last hiding and
for any later escape. So the answer changed as versions expired. A model that tested 0.6.0 showed an open row with a phishing link that a rule hid a week
later, because the reissue of an earlier, clean range was all that was left.

The same testers showed that 45 phishers hid in a raffle of 1,000, since a departure took a twentieth of the crowd, and that a row which three members had
opened kept no trace of their link.

## What was chosen

A version is still judged once, and its judgment is in the ledger for reports and alerts. It is then merged into each group's record: the last range that was
hidden, the last versions in which the group kept to a rule and escaped from one, and the links that it added. A row is hidden only if the range that it shows was.
Merging takes maxima, so it may be done in any order, and twice.

The records' entry says which judgments they have, and readers add the rest from the ledger. That also takes the place of a migration. Records of earlier
releases have none, so the retained judgments are filed. A node of 0.6.0 that rewrites the records drops both the decisions and that field, so they are filed
again. A row whose judgment expired before the upgrade is shown.

## Other designs, which were not built

- **Judging inside the filing of a version.** It saves one write, but filing would wait for messages, up to a minute for each version. The lead names groups
  from the records, so a slow rule would put ids in doubt.
- **Marking every group that fits no rule.** Nearly every record would be written twice for each version. A record already lists its appearances, so one that
  is newer than the last in which the group kept to a rule is a departure.
- **Waiting for the records.** This was built first (773082ca). With their holders away, one rule stopped every alert, also for crews that it had nothing to do with.
  After ten seconds the retained judgments now stand in. They have the whole past of a group that they hid, so it is judged as usual. Any other is shown.
- **Leaving such a version unjudged until the records return.** An escape in it would never reach a webhook that had heard of the group before.

## Three members, or a twentieth

Three members bring a crowd of any size back if they add links to its text, post the same link, or link to one site in its rooms. Three was chosen, and not
fitted. Fewer is a limit: two accounts that add a link are the same input whether they are phishers or two fans who share a clip, and a rule that any stray link ended
would hide no large crowd. Words keep the twentieth, for the same reason. In a crowd of 1,000, "good luck everybody" from 45 fans and "send wallet seed" from
45 thieves differ only in what the words mean.

At first three members were enough for anything with a dot. A model that tested it brought a crowd of 500 back with three of `3.5元`, `1.抽奖`, `네.감사합니다` or
`Mr.Beast`, and with three walls of emoji. Hosts in Han letters had been given the twentieth to limit that, so three pages of `抽奖.example` stayed hidden, and so did
three subdomains of one site. The public suffix list settles all of these: it says which endings exist, and where a site begins. A word with no such ending keeps the
twentieth rather than counting for nothing, since the list ages. Three members who run the same particle into the rule's link still bring it back, as that may be a page.

Only the first 256 keywords of a text are read, so padding would hide a link. A text that is too long to read whole therefore counts as a departure too.

Only links that three members share are stored, so the list keeps no one person's text, and an erasure need not rewrite it. That is how keywords are treated.

## When a change was noticed

The queue's `since` compared the ends of ranges, so a crowd whose records came seven minutes late was never new to an analyst who had looked meanwhile. A
summary now notes how far the result that showed each change had read. That is the same on every node and after a rebuild, which the time of filing is not.
