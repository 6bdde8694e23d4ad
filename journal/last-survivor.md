# Sealing from a crew's last survivor

**The problem.** Two nodes of a crew were lost for good, 40 s apart in one window. After both were rebuilt, 4,063 of 17,750 acknowledged messages stayed
missing. Yet the third member had them all, and had once known so: it had [copied the window during the first node's absence](bugs/restart-beside-a-dead-mate.md).

In the simulator, four of the six orders of closing the window and rebuilding the two nodes left it unsealed. The proof was thrown away in three places.

1. A member forgot its copy within 2 s of the close.
2. The first node struck out its absence as soon as it started again, though its empty disk needed just that proof.
3. A sealer wanted a second answer, which added nothing, and then had no second member to store on.

**What was built, and what each part gains.**

| Change | Gains by itself |
|---|---|
| One member with the proof is enough, and the lane's present crew stands in as holders | The window is sealed at its close, with both mates still dead. This works at level 4 too. |
| A member remembers that it had the proof when the slot closed | In a cluster of three, where nobody can stand in, it seals once either mate is back. |
| A blank node leaves its absence standing for the old slots (`returns`) | The mates may be rebuilt while the window is open, or while the survivor is paused. It needs level 5. |

The rule for safety is the same as before: a node confirms nothing for a slot while the calendar shows it absent for that slot. The note only lasts longer.

**Options that were not built.**

- *Seal with the survivor as the only holder.* Its mates may only be cut off. They would read the seal and drop their batches, and one more disk would lose the window.
- *Have the blank node catch up before it strikes out its absence.* That needs no new field. But it could confirm nothing, even for new slots, while any survivor was out of reach.
- *Keep the note after every return.* After a power cut, the calendar would carry one for each of 1,000 nodes, and each would cost another write. A node that has its disk does not need one.
- *Trust a survivor that has restarted.* Its disk may be an image from before its copy. The simulator catches that variant, so the manual says to leave the survivor running.

**Blank disks acknowledged records that were never counted.** Two blank members confirmed batches until their catch-up had heard the third and found the window lost.
While the third was starting, they could acknowledge lines into a window that can never be sealed. A blank member now stores a batch, but confirms none until it has caught up. It waits for that
during its first 2 s, and then answers "closed", so the records move on to the next slot. Refusing them would have stopped the lane for the rest of the window.
The cost is that those records are late, and cause a reissue, when a second member is down just then.

**When nothing can be proved** the window stays missing, as it must. `shoal salvage` gives what is left as ordinary records, and sending them again has them counted as late ones.
Sealing the remains on an admin's word was the other choice. It would have shown a window as whole that may not be, or needed a new state in every result.

**Checks.** `tests/simulation/test_survivors.py` has the orders above, four histories in which the survivor must not seal, and a careless variant for each that the simulator catches. It also
loses, stops and pauses members at random. In 800 such runs no seal lacked an acknowledged record, and 222 of the 463 that lost two disks or more were sealed. `tests/cluster/test_lost_crews.py` does both outcomes on real nodes.
