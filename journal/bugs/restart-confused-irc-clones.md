# A listener's restart merged two people, or split one

**Found by** a model that tested clients and feeds. A stranger who took a nick during the restart was its last wearer, and a housemate's leaving split somebody who had stayed.

**Cause.** The listener went by the number of connections at the address. We had thought that IRC shows nothing better, but WHOIS gives the second of signing on.

**Fix.** The listener asks for that before it names a speaker at a shared address, and keeps it in its spool. The old rule remains for servers that do not tell, and for equal seconds.

**Test.** `test_after_a_restart_a_nick_is_its_last_wearers_if_it_signed_on_then` in tests/feeds/test_connections.py.
