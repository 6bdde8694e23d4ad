"""Makes, lists and removes benign rules, and finds what each has hidden."""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import Annotated

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict, replace

from shoal.casework.decisions import BadDecision, Decisions, Verdicts
from shoal.casework.inquiry import Inquiry
from shoal.casework.keeping import Keeping
from shoal.casework.orders import DAY_S, NewOrder, OrderBook, Typed, new_id
from shoal.casework.rules.hiding import HiddenIn, RuleHiding, conduct_of
from shoal.casework.rules.rule import BenignRule
from shoal.detector.findings import Group
from shoal.records.keywords import keywords
from shoal.records.typed_terms import run_on_links, typed_keywords
from shoal.refresh.archive.head import is_long
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.keys import keys_of
from shoal.refresh.queries import NotRetained
from shoal.runtime.duties import Duties
from shoal.runtime.tasks import together
from shoal.windows.keeper import Keeper

MOST_RULES, MOST_USUAL_WORDS = 1000, 200


class NewRule(NewOrder, kw_only=True):
    """It vouches for these `links` and the words of these `scripts`, and for those of the group that it is `like`.

    Without `rooms`, it is for that group's. It lasts for so many `days` from now.
    """

    links: Annotated[tuple[Typed, ...], msgspec.Meta(max_length=100)] = ()
    scripts: Annotated[tuple[Typed, ...], msgspec.Meta(max_length=20)] = ()
    like: Annotated[str, msgspec.Meta(max_length=100)] | None = None
    rooms: Annotated[tuple[Typed, ...], msgspec.Meta(max_length=1000)] = ()


class AddedRule(BenignRule, frozen=True, kw_only=True):
    """`notes` say how its rooms were read, and which of its rooms and links may not do what was meant."""

    notes: list[str] | UnsetType = UNSET

    @classmethod
    def of(cls, rule: BenignRule, typed_links: Sequence[str], on_rooms: Sequence[str]) -> "AddedRule":
        typed = keys_of(word for link in typed_links for word in typed_keywords(link))
        sites = sorted(typed.links & typed.sites)
        on_links = (f'"{each}" vouches only for that very link, and for no page of the site.' for each in sites)
        return cls(**asdict(rule), notes=[*on_rooms, *on_links] or UNSET)


class HiddenGroup(msgspec.Struct):
    """A group that a rule has hidden. The last `version` in which it did so has this `size`."""

    id: str
    version: int
    first_seen: int
    last_seen: int
    size: int


class RuleRecord(BenignRule, frozen=True, kw_only=True):
    """A rule, and the groups that it `hid` in the retained versions, the newest first."""

    hid: list[HiddenGroup]


class BenignRules:
    def __init__(
        self,
        keeper: Keeper,
        archive: Archive,
        inquiry: Inquiry,
        decisions: Decisions,
        keeping: Keeping,
        wall: Callable[[], float],
    ) -> None:
        self.book = OrderBook(keeper.ledger, "rules", msgspec.json.Decoder(list[BenignRule]).decode, MOST_RULES)
        self.hiding = RuleHiding(keeper.ledger, archive, inquiry, decisions, self.book)
        self._long_hiding = RuleHiding(keeper.ledger, archive, inquiry, decisions, self.book, periods=self.hiding)
        self._inquiry = inquiry
        self._name, self._calendar, self._now = keeper.name, keeper.calendar, keeper.liveness.now
        self._archive, self._decisions, self._keeping, self._wall = archive, decisions, keeping, wall

    def duties(self) -> Duties:
        place = self._name, self._calendar
        return {
            "apply the benign rules": partial(self.hiding.keep_up, *place),
            "apply the benign rules to long results": partial(self._long_hiding.keep_up, *place),
            "expire the benign rules": partial(self.book.keep_up, *place, lambda settings: settings.result_life),
        }

    def hiding_in(self, version: int) -> RuleHiding:
        """That of the version's series."""
        return self._long_hiding if is_long(version) else self.hiding

    def rule_hiding(self, ids: Sequence[str], version: int | None) -> str | None:
        """The rule that hid a group in its last version, unless it has escaped in another, such as a reissue.

        A long result or the reissue of an earlier range may outlast that version. The group then goes by those.
        """
        if version is None:
            if self.hiding.has_escaped_after(ids, self.hiding.last_hiding(ids) or self._archive.head.oldest - 1):
                return None
            version = self.hiding.last_hiding(ids) or self._long_hiding.last_hiding(ids)
        hiding = self.hiding_in(version)
        rule = next(filter(None, (hiding.rule_for(id, version) for id in ids)), None)
        return None if rule and hiding.has_escaped_after(ids, version) else rule

    async def read_newest(self) -> None:
        """Brings this node's copy of both series' decisions up to the heads that it knows."""
        await together(each.read(each.newest) for each in (self.hiding, self._long_hiding))

    async def add(self, asked: NewRule, by: str, call: str | None = None) -> BenignRule:
        said, rooms = _vouched_for(asked, await self._in_full(asked.like) if asked.like else None)
        links = keys_of(said).links
        rule = BenignRule(
            id=new_id("r"),
            reason=asked.reason,
            by=by,
            at=int(self._wall()),
            until=int(self._now() + asked.days * DAY_S),
            links=tuple(each for each in said if each in links),
            script=tuple(each for each in said if each not in links),
            usual_words=await asyncio.to_thread(_usual_words, said, await self._decisions.verdicts()),
            rooms=rooms,
            after_version=(await self._archive.fresh_head()).version,
            after_long_version=(await self._archive.long.fresh_head()).version,
            has_every_link=True,
        )
        return await self.book.add(rule, call)

    async def remove(self, id: str, call: str | None = None) -> list[BenignRule]:
        """It stays listed, so that analysts can still see what it hid."""
        return await self.book.change(lambda old: [it.removed(self._now()) if it.id == id else it for it in old], call)

    async def _in_full(self, id: str) -> Group:
        """The group as it was last seen, with any keywords that its result had no room for."""
        if (found := await self._keeping.newest(id)) is None:
            raise BadDecision(f"no retained version has a group {id}")
        try:
            return replace(found[1], keywords=(await conduct_of(self._inquiry, *found)).keywords)
        except NotRetained:
            return found[1]

    async def record_of(self, rule: BenignRule) -> RuleRecord:
        head, long = await self._archive.fresh_head(), await self._archive.long.fresh_head()
        await self.read_newest()
        versions = self.hiding.versions | {v: it for v, it in self._long_hiding.versions.items() if v >= long.oldest}
        return RuleRecord(**asdict(rule), hid=await asyncio.to_thread(_hidden_by, rule.id, versions, head.oldest))


def _hidden_by(rule: str, versions: dict[int, HiddenIn], oldest: int) -> list[HiddenGroup]:
    hid = dict[str, HiddenGroup]()
    for version, hidden in sorted(versions.items(), key=lambda each: (each[1].end, each[0])):
        for id, row in hidden.groups.items():
            if row.rule == rule and version >= oldest:
                first_seen = hid.pop(id).first_seen if id in hid else hidden.end
                hid[id] = HiddenGroup(id, version, first_seen, hidden.end, row.size)
    return list(hid.values())[::-1]


def _vouched_for(asked: NewRule, like: Group | None) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The keywords and the rooms."""
    scripts = ([*keywords(script), *sorted(run_on_links(script))] for script in asked.scripts)
    texts = *map(_readings, asked.links), *scripts, like.keywords if like else []
    said = [word for words in texts for word in words]
    if not said:
        raise BadDecision("a rule needs a link, a script with some words, or a group that has keywords")
    if not (rooms := asked.rooms or (like.rooms if like else [])):
        raise BadDecision("a rule needs the rooms in which it holds")
    return tuple(dict.fromkeys(said)), tuple(sorted(set(rooms)))


def _readings(link: str) -> list[str]:
    """Its keyword, and all of it if that ends where another script begins."""
    found, whole = typed_keywords(link), run_on_links(link) if len(link.split()) == 1 else frozenset()
    if not found or keys_of(found).links != {found[0]} or (len(found) > 1 and not whole):
        raise BadDecision(f"{link!r} is not one link")
    return [found[0], *sorted(whole)]


def _usual_words(said: Sequence[str], verdicts: list[Verdicts]) -> tuple[str, ...]:
    """The other words that analysts have ruled benign beside one of these links, or in this script."""
    own, words = keys_of(said), Counter[str]()
    for ruling in (each.standing for each in verdicts):
        if ruling and ruling.verdict == "benign" and ruling.basis:
            theirs = ruling.basis.keys
            if own.links & theirs.links or own.has_script_of(theirs) or (own.script and own.script <= theirs.script):
                words.update(sorted(theirs.words - theirs.links - own.words))
    return tuple(sorted(word for word, _ in words.most_common(MOST_USUAL_WORDS)))
