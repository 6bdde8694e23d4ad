"""The two calls that make a group."""

from collections.abc import Iterable, Mapping, Sequence
from urllib.parse import quote

import msgspec

from shoal.casework.made.answers import GroupDraft, MadeGroup
from shoal.client.cluster import Cluster
from shoal.runtime.errors import CommandError


async def drafted(cluster: Cluster, source: Mapping[str, object]) -> GroupDraft:
    given = {name: value for name, value in source.items() if value is not None}
    return msgspec.json.decode(await cluster.request("POST", "/v1/made-groups/preview", json=given), type=GroupDraft)


def members_but(draft: GroupDraft, excepted: Iterable[str]) -> list[str]:
    """Each exception must be a name or an id of just one of the people, since a slip would keep the one meant."""
    left_out = set[str]()
    for name in excepted:
        meant = [each.name for each in draft.people if name == each.name]
        meant = meant or [each.name for each in draft.people if name in (*each.ids, *each.other_names)]
        if len(meant) != 1:
            raise CommandError(f'nothing was changed: "{name}" is not the name of exactly one of those people')
        left_out.update(meant)
    return [each.name for each in draft.people if each.name not in left_out]


async def made(cluster: Cluster, draft: GroupDraft, members: Sequence[str], reason: str, by: str) -> MadeGroup:
    if not members:
        raise CommandError("nothing was changed: the group would have nobody in it")
    new = {"source": msgspec.to_builtins(draft.source), "members": members, "reason": reason, "by": by}
    answer = await cluster.request("PUT", f"/v1/made-groups/{quote(draft.id, safe='')}", json=new)
    return msgspec.json.decode(answer, type=MadeGroup)
