# Who is erased

Six bugs had one cause. An erasure worked the person out from the retained aliases, and then applied that to versions and
cases, which live seven times as long or for ever, and which may have been made before an alias came.

It now reads every version and case first, and keeps each member with their names, nicks and range (`erasure/mentions.py`).
A former holder's label and a result's `held_since` give back freeings whose aliases have expired. `erasure/people.py` then
says whom each member means. Where the messages are retained, that is whoever spoke under the member's names in that range.
The erasure's entry lists the members for which its general rule would be wrong.

**Linking was rejected.** An old version may know `zed` as another name of `ann`, while `zed` speaks today with no alias
left. It is tempting to call them one person. But `zed` may have been freed and taken in a range where neither was a member,
and nothing would show that. A wrong link destroys a stranger's evidence, so the command refuses, and a time settles it.

**The format.** The entry has five new fields. Release 0.3.0 ignores them, and the old fields still never take too much,
so no format level is needed. If such a node did part of the work, the second look finds what it left, and the command fails.

**Cost.** The asking node reads every result and case twice more. `tests/erasure/test_histories.py` erases random people
from random histories, and compares every version, case and message with what the history says should be left.

**What that test caught.** At first a member was whoever had spoken most under any of its names. But the oldest range with
messages was made with aliases that have since expired, and its label `guest (until ...)` then led to a later holder of `guest`.
Two of 24 histories showed it. The speaker must now be the only one under all of the member's other names.

**What a tester of these fixes, a model, caught.**

- The format did need a level for one field. With `left`, a new node acknowledged a stranger's records under a freed name, and
  a node of 0.3.0 then dropped them. It is written only from level 4 on.
- With `left`, her own backlog was saved if a late alias gave her the freed name back. Such an alias now counts as a late rename.
- A time that was listed for somebody who had shown a nick meant the account of that name. A time is now listed only if it
  means that person alone.
- A nick of theirs leaves the allowlist even if it was meant for a silent account of that name. Nothing tells the two apart,
  so the command says that it happened.
- She stayed in a version where a stranger had also spoken under her one other name. The label's own name now settles such
  a tie. If that fits both or neither, the member is still left as it is.
- A node of 0.3.0 ignores the new fields and writes no stand-ins, so an upgraded node refuses to erase while one is running.
