# Who may vouch for a relay

Testers found ten ways in which a relay was `complete` with lines missing. Most came from [two early choices](watermarks.md): a sender vouched from the
beginning of time, and all watermarks of a relay were united. The options that were not chosen below were reasoned about, and not built.

## Where a log begins

| Option | Outcome |
|---|---|
| At its first line | No first range would be complete, and each pause between two files would be a gap. |
| At the start of that line's slot | It would vouch for up to 150 s of a busy relay's skipped lines. |
| **Before that line by the log's longest pause, up to a minute** | Chosen. After a known loss there is no such allowance. |

## What closes a gap

Two stray lines and a whole log can span the same time. Only the lines between them differ, so a sender asks for the gaps and counts its lines in each.
A feed's rejected lines never lie in its gaps, since it did not read that time. A count of 16 is a judgement, and `--complete-to` overrides it.
A relay with no watermark has no gaps to go by, so there a few lines still pass for a small log.

## When a source stops counting

A stopped feed looks the same whether its lines are waiting or its log is gone for good. Letting it lapse after a silence would call the relay complete
just when a feed has died. So it counts until a source follows it, both by the wall clock and by the times of its lines, or until it is ended.

At first it also lapsed when its last watermark expired, and any new log could follow a relay's only one. So a feed that had been dead for a day made its relay complete.
Now only a log of the same name but for its digits can follow it, which keeps dated logs free of daily chores, and nothing expires. Simply dropping an ended source would not do: every node
passes on what it knows, so one that had missed the end would bring the source back. The last 32 ended ones are therefore kept. A relay whose watermarks have all expired is left out of results, as before.

## What it costs

`shoal send` and each query make one more call. Every `copytruncate` leaves a short gap, because a line may have been lost in it. The nodes' file and the
call between them gain a third field, which release 0.5.0 passes over, so none of this waits for a format level.
