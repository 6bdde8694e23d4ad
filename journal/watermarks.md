# Watermarks: which relays had been delivered

After a power cut on 400 machines, a first result had 97% of its messages, and nothing said which relays still held the rest. Every relay was `heard`
in every slot. Only a sender knows what it has yet to send, so senders now say, and [coverage](../docs/api.md#watermarks) passes that on.

## Where a watermark is kept

Three places were considered. Only the last was built, so the objections to the others are reckoned, and not measured.

| Place | For | Against |
|---|---|---|
| In the windows, beside the relays heard | It is replicated, backed up and read for nothing. | It must be saved within the grace of 2 s, after the last record has been acknowledged. The generator's slowest copies alone take 1.65 s. So healthy relays would be behind in most first results, and each late watermark would cause a reissue. |
| On the node that is told, with the lead asking every node | There is nothing to pass on. | Each question reaches every node during the analysis, a silent node holds up its branch, and a dead one takes its relays' watermarks with it. |
| **On one crew, which the lead asks** | It counts until the analysis ends, and three small calls fetch it. | It is not synced, and is not part of what `verify` can check. |

The first version called the crew directly, which would have given each of those three nodes a link to every other. It now goes by the grid's corners.

## A watermark is not enough

A relay may deliver its backlog after the close and before the result is published. That is just what happens after a power cut. Its watermark then covers the
range, but the result has not read those records. So the node that takes late records notes which window they went to, and the relay is behind in any result
that did not read that window.

That alone would put nearly every relay behind, because 2% of the generator's copies are sent again 5 s later, and intake cannot tell a repeat from a new record.
So a late record from a time that has already been vouched for is taken for a repeat. That is why senders speak every second, to the node that takes their records.

## What each sender can know

- **A listener** cannot tell a quiet server from a dead link, so it does not go by its own clock. It pings as each slot ends, and the answer comes after all that was said before.
- **A followed log** vouches up to its latest line. Going by the clock would call a stalled writer complete.
- **A file** vouches up to each relay's latest record, so its last range is behind by that relay's last pause. Rounding up to the slot would hide that, but would call a file
  that was cut short complete. `--complete-to` says what the file cannot. A file vouches from the beginning of time, because otherwise the pause between any two files would be a gap for good.

## Late records and a death

At first a node acknowledged late records and told the crew of them in the background. If it died in between, the sender vouched for those records
through another node, and the relay looked complete. Now the acknowledgement waits for the crew, for up to a second. A member of the crew could also
restart, and then hear the watermark without the late records, so it asks its mates first. We considered having senders report the slots that took their
records, which would need no wait. That would put the burden on every sender that others write.
