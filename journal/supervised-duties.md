# One supervisor for a node's endless loops

**The problem.** A failure meant something else to each caller. In a duty it ended the node, in a spawned loop it ended that loop unseen, and in a call it became a refusal,
unless the node had called itself. A model that tested stress found five ways to end a node, and all went through the first of these. The same work then ran
on the next node of the crew, and again after each restart, so a fault in a derived file took a whole cluster down.

| Option | Outcome |
|---|---|
| Catch the child's failure in each duty | Not built. Some duties did, and the bugs were in those that had forgotten. Any duty can meet a want of files. |
| Only start a failed duty again | Not enough. Catching up begins a new life, which must happen once. And a loop that is started again may wait for its next signal, with its work left undone. |
| Start it again, and let `keep_trying` outwait every error inside a duty | Chosen. A step was already safe to repeat, and its success says exactly when the trouble is over. |

A loop has no such moment. It counts as recovered once a run lasts 10 s more than twice the last that failed. With a fixed time, a duty that fails once a minute would never be named.

Only a ledger that has gone backwards and a format level that is too new end a node. The simulator still runs duties bare, so an error there fails its test.

**What it costs.** A node whose lead or calendar keeps failing now stays up and is named in status, where it used to be restarted.

Catching an error does not get the work done. So checkpoints, evidence, chains of renames and searches are also bounded by bytes, and each has its file in bugs/.
