# A loaded node set itself aside as slow

Developers, models, saw nodes set themselves aside for "a slow link" while they took a backlog or were short of CPU. That ends the running
attempt at a result. A node read nothing into late answers only while its own process used half a core, which it cannot when its senders or
its children share that core.

It now also reads nothing into them while it takes backlog or sheds work. The test of its core, which peers witness, still runs. So a link that
is truly slow is noticed only once the load is over, unless [the kernel sees it too](slow-etcd-leader-stopped-results.md). `test_late_answers_count_only_once_a_backlog_is_over` shows it.
