# Nodes that came back together stopped intake for 100 s

A model that ran 400 machines saw almost nothing acknowledged in the two minutes after their start, while they were 70% idle. A roll call had marked 157 nodes away, and had taken them all back within 15 s.

Their mates had noted each one's absence in the calendar. A node confirms nothing until its note is struck out, and each struck out its own by a swap that raced with all the others. Every swap also went to 400 watchers, so by the nodes' probes only
one or two won in a second. A request has lines for every lane, so all waited for the last. A zone that returns, or a power cut, would do the same.

A node now says in its answer to a roll call whether its disk has its past. The one write that takes such nodes back also strikes out their notes. A node with an emptied disk still does it itself, since it may need the note as proof.
On 400 machines intake then began 25 s after the start, though those were other hosts.

`test_the_absences_of_a_rack_end_in_the_write_that_takes_it_back` shows it.

**One such race is left, by our reading.** A node whose machine has booted again counts a rebuild in the calendar before it is ready, each by its own swap. No trial has met that, since their power cuts keep the boot ids.
