# Finding a room whatever its capitals

## The problem

Rooms are compared exactly, and a segment holds only their hashes. A search tried four spellings of what was typed, so `Docks` found
`#docks`, but `devops` was told that there is no such room although `#DevOps` had messages.

## Options

None of the rejected ones was built. The figures are worked out from the index's own constants.

| Option | Why it lost or won |
|---|---|
| Try every mix of capitals | A name of 10 letters has 1,024, and an absent term matches one hour of a full lane in 450. Nearly every hour would be read. |
| Search with no room, and look among the rooms that were counted | Every slip of the hand would read all retained messages, and only the 2,000 busiest rooms are counted. |
| Fold rooms when records are saved | It changes stored data and results, and two rooms that differ only in case would become one. |
| Index each room folded as well | Chosen. It adds one term to an object for each room that has a capital. Segments are made again by each release, so nothing is migrated. |

The exact spellings are still tried first, so `#Twin` and `#twin` stay two rooms. Only then does a search ask for rooms alike. The
index picks the objects, and each one's dictionary of rooms gives the true spelling.

## A list of rooms

`#a, #b` may be two rooms or one. Release 0.6.0 took it for one unless a search showed that there was no such room, so a search
that was slow or failed made a rule that hid nothing. The default is now the other way round: it is a list unless a room of just
that name is found in time, and the answer says when there was no time.
