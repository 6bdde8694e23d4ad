# A listener stopped finding rooms, and said nothing

**Found by** a model that tested the connectors of release 0.6.0, in two ways.

- After one restart on a network with 2,600 invite-only rooms, the listener had not joined a new public room in 200 s.
- InspIRCd 4 withholds its list from a new connection by sending five made-up rooms. The listener joined those, and no real one.

Status was healthy both times.

**Cause.** `LIST` was sent only when no `JOIN` was due. A refused room is due again after 30 s, so once a pass over them took longer than that, one always was. And only an empty list counted as withheld.

**Fix.** A list that is due waits for at most eight requests. Rooms that have refused the listener have a queue of their own, which is served in turn and after all newly found rooms.

A room lasts while the listener is in it. So a list that lacks every room which the listener joined from earlier lists is taken for withheld, and status says so. Its rooms are joined only if the list before had them too, so a server that merely hides the listener's rooms costs one more list.
The first made-up list cannot be told from a true one, so the listener stays in those five rooms until a true list shows that they are deserted. We had no InspIRCd 4, and followed the finder's proxy, which follows that version's manual and source.

**Test.** The last three in `tests/feeds/test_session.py`.
