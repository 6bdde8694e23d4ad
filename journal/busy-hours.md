# A quota that stops an abuser, and not a busy hour

## The problem

Three nodes of 2 GiB had their documented load, and then ten times as much for two minutes. Between 6% and 9% of the messages were rejected in every copy, while the nodes used
under 800 MiB. The result called all 20 relays complete. With the load of the 24 large machines, three times the usual lost 4%.

There were two causes. Once a slot was half full of anybody's records, each name got 32 KiB, which talkative people pass in a busy slot. And every slot had a sixth of the memory, however empty the other five were.

## What the memory allows

A message with 20 sightings is charged about 1,425 bytes, and is held for the analysis of one horizon.

| Node | A usual slot | The spike's slot | The spike's horizon | Loud names were refused from | The lane was full at |
|---|---|---|---|---|---|
| 2 GiB, 125 messages a second, ten times for 120 s | 25 MiB | 210 MiB | 340 MiB | 171 MiB | 299 MiB |
| 8 GiB, 2,083 messages a second, three times for 120 s | 425 MiB | 1,100 MiB | 3,230 MiB | 683 MiB | 1,195 MiB |

So neither spike came near what its node can analyse, and the large one was within 8% of a full lane even with the first cause mended.

## The options

| Design | Why we did or did not choose it |
|---|---|
| Answer 503 when a lane is full | A record is charged to the slot of its own time, so that pressure never passes. The sender would stall for good, and an abuser could stall it. Not built. |
| Raise every slot's share | Six full slots would need more than the node has. Not built. |
| Let a name hold a fraction of what is left, as switches share buffers | A few hundred names could then take most of the lane, where they could take only half before. Not built. |
| Bound only the horizon's sum | One flooded slot would shut the next five. Not built. |
| **Count only what names save beyond 32 KiB towards the loud names' part** | That part is still a twelfth of the memory, so abusers get what they got before. Ordinary talk no longer uses it up. |
| **Assure each slot of an eighth, and share the last quarter** | No horizon passes the node's memory, which was the old bound too. A steady load still gets a sixth in each slot, and one slot can get three eighths. |

A horizon of many short windows used to get a sixth of the memory for each of them, which bounded nothing. It now has the same total as any other.

## Measurements

These are single runs with a replay clock on a busy machine. Each node's memory was capped by `ulimit -d`, and its peak is of samples two seconds apart.

| Load | Outcome |
|---|---|
| Three nodes of 2 GiB, ten times the usual for 120 s | All 461,244 messages were saved and counted. |
| One lane of 2 GiB with 5 copies, offered 32 times the usual for two slots and then 16 times for five | The horizon took 1.91 million of 2.1 million messages. The result came, and the largest node peaked at 1,400 MiB. |
| One lane of 8 GiB with 83,000 users and 20 copies, with three times the usual for a whole slot | All 2.5 million messages were saved and counted. The largest node peaked at 2,405 MiB. |

In the last two the crew's other nodes had no lane of their own. We did not run several full horizons in a row, nor the 24 machines.

## A wrong guess

We took the owner's table of known copies to be small beside the records. With 20 sightings it takes 490 bytes a message, a third of the charge. Its sixteenth of the memory would have been passed by a slot that the new
limit allows, and the owner would then have forgotten the slot and charged its copies again. A live slot may now raise that share to a sixth.

## Saying what was rejected

A rejected line leaves nothing in a window. Storing a note there would have changed the stored format, and a full lane would have had to take the note. The counts travel with the watermarks instead, like the notes of late
records. Each run of a node has its own counter for a relay and slot, so they can be joined any number of times. The node counts where it answers the sender: a request from a front is taken twice when it has a rejection, and would have counted twice in the intake.

The relay's state is `behind`, with the slot as a gap. A fourth state would have been news to programs that know three.
