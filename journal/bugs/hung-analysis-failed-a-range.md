# One node's hung analysis failed a range

The tester of load, a model, made one node's analysis processes hang without stopping them. No result came for ten minutes, and the range
was then published as failed. The time limit was the lead's, and it could not say who was late. So the second attempt seated the same nodes,
with the same processes.

Two rules replace that, and both are applied by the node that has the trouble.

| What is wrong | How it is known | What happens |
|---|---|---|
| A process hangs | For 20 s it has used no processor time, and has not answered a ping. A process that waits for other seats answers. | It is killed with the node's idle children, or the forker is replaced, and the node drops out of the attempt. |
| A seat works or reads without end | Its own work has taken the attempt's time limit. Time in which it waits for other seats does not count. | The node drops out with an error, and has no seat in the second attempt. |

The lead keeps its limit, a quarter longer, for seats that all wait for each other.

A hang counts against the range only if the task had begun, and neither a debugger nor the disk held the process. Otherwise a range whose analysis
deadlocks would be tried for ever. Processes that hang while idle fail nothing, even on every node.

I first meant to have the lead ask each seat how far it had come. But in a sum over a tree, a seat that waits has often sent less than the one that it waits for.

`tests/node/test_hung_analysis.py` and `test_a_task_that_neither_works_nor_waits_for_a_note_has_hung` show it. The cost is one more small frame for each
task, and two pings a second for each running seat.
