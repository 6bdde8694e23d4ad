# Erasing one person destroyed another member's messages in a kept case

**Found by** a model that tested erasure and access. The records had each name as their nick too. A member had freed a name, and the erased person had taken it. The first lost all eight of their kept messages.

**Cause.** A result's `other_names` mixes names and nicks, and the erasure took the nicks out again. That left this member with no other name. It then gave them to whoever held their
first name in that range, although their label said that they had freed it.

**Fix.** Results now say which nicks were names too, and `Result.spoken_names` is the one reading of that, also for following groups. A result of 0.5.0 cannot say so. For those,
a former holder is never given to their name's next holder, and a version and its cases now make one mention, so the names in a case's messages count for the version too.

Random histories in which names are nicks went wrong for 4 of 12 seeds before. Afterwards nobody was harmed and no message was left in 10 seeds, also with the new field ignored.
Five of them showed [another bug](erasure-left-names-in-lapsed-aliases.md).

**Test.** The first in `tests/erasure/test_kept_members.py`, and `tests/erasure/test_histories.py`.
