# Looking up a name that is newer than the group

A result knows its members' nicks only in its own range, so a bot's next nick was "in no group". An alias is found in
its name's lane, but a nick may be in any lane.

| Option | Cost |
|---|---|
| Say "unknown" for every name that has no match | An analyst could never learn that somebody is in no group |
| Save a record in the nick's lane | A new stored format, more ingest traffic, and nothing for data that is already saved |
| Search every retained window at each look-up | A day of a lane to unpack on every node |
| Keep each sealed window's nick hashes, and reread only a window that has the one | Chosen: 8 bytes a nick a window, and none for feeds without nicks |

Open windows are searched on their crews' own disks, since fetching them as a query does would move every open message.
With 250,000 messages by 50,000 nicks on three nodes, a look-up took 0.24 to 0.26 s while they were all open, 0.16 s just
after sealing, and then 0.03 s.

The same work showed that a member who had since freed their name was missed: an alias led to `carol (until ...)`, which
older results call `carol`. A look-up now also takes the bare name, in ranges that ended while it was theirs.
