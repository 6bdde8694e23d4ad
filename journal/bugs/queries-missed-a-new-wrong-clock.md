# Queries and listings missed a wrong clock until the lead had voted on it

The tester of counting, a model, sent 600 messages through three right relays and one that was 300 s slow and cut texts. As a backlog, or
just after an upgrade, a query and a listing each gave 1,200 until the next refresh. Release 0.3.0 gave 600.

[Storing the findings once](../clocks-are-found-once.md) had taken the vote from queries and listings, so that they would agree with the versions.
That took "nothing found yet" for "no clock is wrong".

Now the reader notes whether it took any record that the lead has yet to vote on. Those are the records of windows that are not reviewed, and
all of them after an upgrade or while a range among them waits for a reissue. Only then does a query or listing vote, on all that it read,
and it adds what it finds to the stored findings for that answer alone. Afterwards the stored findings decide, as before.

Voting only on the unreviewed stamps would not do, since the wrong copy can be late and the right ones not. Seeding the findings from the old
versions would have mended only the upgrade. Neither was built.

`tests/identity/test_early_answers.py` shows a backlog and a period that has had no refresh. A query has one more small exchange, and a listing
that votes reads its range once more. Two such early answers for different ranges may find different things, until the lead has voted.
