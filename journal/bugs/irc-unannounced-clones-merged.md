# IRC connections that the server had not announced were one person

**Found by** the tester of clients, a model. Six bots from one address turned on their cloaks after joining, and counted as one person.
So did six in an auditorium.

**Cause.** A speaker who was not known at the address of their message was never entered there, so each was alone at it.

**Fix.** A message enters its speaker. A known nick moves to its new address, and nicks that the server lists without hosts are known too.
One that is in no room that the listener sees is taken to stay for five minutes, because its leaving is hidden as well.

**Test.** `test_clones_whose_host_changed_unannounced_are_different_people` in tests/feeds/test_speakers.py, and the two after it.

**Cost and limits.** In an auditorium, a rename within five minutes of a message makes a new person, and clones that speak further apart than that are one.
