"""What an erasure has done, as clients read it."""

import msgspec


class ErasedPerson(msgspec.Struct):
    """`messages` counts the retained messages that were theirs, and `names` the names that they had.

    Others have also held `shared_names` of those, and keep what they said under them. Records from before `until` are
    refused from now on. The nodes that are `away` erase their disks when they return, before they answer any call.
    If the name had been erased already, `spared` counts the people who show it as a nick, and were left alone.
    `nicks_unlisted` counts the nicks of theirs that have left the allowlist, where one may have meant a silent account.
    `still_listed` counts their names and nicks that stay there, because they were listed before they were theirs.
    `ended` has the ids of the rules and watches that were about them. Those that are `left_alone` have one of their
    names or nicks too, but are about something else.
    `awaits_upgrade` is always false.
    """

    erasure: int
    until: float
    messages: int
    names: int
    shared_names: int
    away: list[str]
    spared: int = 0
    nicks_unlisted: int = 0
    still_listed: int = 0
    ended: list[str] = []
    left_alone: list[str] = []
    awaits_upgrade: bool = False
