# Five ways in which coverage is not exact

These were admitted limits of 0.3.0. None changes a count of messages in the end. I looked for a fix to each, and built none. Each has a
test in tests/test_known_issues.py that is expected to fail.

| Limit | Why it stays |
|---|---|
| A first result does not say that a relay still holds records | A relay that has sent one line and holds the rest gives the cluster the same bytes as one that had only that line. Telling them apart needs senders to say how far they have come, which is a new field. Shoal's own feeds now send live lines first. |
| An outage of 10 s or less is not listed | The heartbeat is due every 3 s, and stand-ins follow. A late one and a short outage leave the same gap. [Load was once listed as an outage](bugs/load-was-listed-as-an-outage.md) even at 10 s. |
| At most 2,048 relays are listed | Relays name themselves, so a list with no bound would let one sender fill the ledger. The result says when it has met the bound. |
| A window's `records` counts copies whose times differ | They may lie in other windows and lanes, under other names. Which of them counts depends on aliases and findings that come after the seal. |
| A sample lacks the relays that sent it to a node that is down | Only that node notes each sighting. A saved message's [mark](bugs/copies-named-no-relay.md) could give back one relay, but not the rest. Copying the notes would send every sighting to three disks, which merging copies exists to avoid. |
