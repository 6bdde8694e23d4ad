# Another container's memory kill counted against an analysis

The journal admitted it. A child that dies of SIGKILL fails its attempt only if the kernel has just killed something for memory, and that was
read from the whole machine's count. So an outside kill counted as a failure whenever any other container ran out of memory just then.

The count now comes from the node's own control group, where there is one. `test_kills_for_memory_are_counted_in_the_nearest_group` shows it.
With no such group, the machine's count is all that there is, and a range then still fails only if it happens on two nodes.
