"""Makes, lists and removes benign rules, and finds what each has hidden."""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

import msgspec
from msgspec.structs import asdict, replace

from shoal.casework.decisions import BadDecision, Conflict, Verdicts
from shoal.casework.inquiry import Inquiry
from shoal.casework.keeping import Keeping
from shoal.casework.order_book import OrderBook, new_id
from shoal.casework.orders import DAY_S
from shoal.casework.rules.hiding import RuleHiding, conduct_of
from shoal.casework.rules.judgment import Judgment
from shoal.casework.rules.rule import BenignRule, HiddenGroup, NewRule, RuleRecord
from shoal.casework.verdicts.store import VerdictStore
from shoal.detector.findings import Group
from shoal.records.keywords import keywords
from shoal.records.link_readings import other_links, refanged, run_on_links, unannounced_links
from shoal.records.typed_terms import typed_keywords
from shoal.refresh.groups.keys import keys_of
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import FIRST_LONG, is_long
from shoal.refresh.service import Results
from shoal.runtime.duties import Duties
from shoal.windows.keeper import Keeper

MOST_RULES, MOST_USUAL_WORDS = 1000, 200


class BenignRules:
    def __init__(
        self,
        keeper: Keeper,
        results: Results,
        inquiry: Inquiry,
        verdicts: VerdictStore,
        keeping: Keeping,
        wall: Callable[[], float],
    ) -> None:
        self.book = OrderBook(keeper.ledger, "rules", msgspec.json.Decoder(list[BenignRule]).decode, MOST_RULES)
        self.hiding = RuleHiding(keeper.ledger, results, inquiry, verdicts, self.book)
        self._inquiry = inquiry
        self._name, self._calendar, self._now = keeper.name, keeper.calendar, keeper.liveness.now
        self._archive, self._verdicts, self._keeping, self._wall = results.archive, verdicts, keeping, wall

    def duties(self) -> Duties:
        place = self._name, self._calendar
        return {
            "apply the benign rules": partial(self.hiding.keep_up, *place, 0),
            "apply the benign rules to long results": partial(self.hiding.keep_up, *place, FIRST_LONG),
            "expire the benign rules": partial(self.book.keep_up, *place, lambda settings: settings.result_life),
        }

    async def add(self, asked: NewRule, by: str, call: str | None = None) -> BenignRule:
        if asked.all_rooms and (await self._calendar.refresh()).is_upgrading:
            raise Conflict("a rule can cover all rooms only once the upgrade is finished; see `shoal upgrade`")
        return await self.book.add(await self.drafted(asked, by), call)

    async def drafted(self, asked: NewRule, by: str) -> BenignRule:
        said, rooms = _vouched_for(asked, await self._in_full(asked.like) if asked.like else None)
        links = keys_of(said).links
        return BenignRule(
            id=new_id("r"),
            reason=asked.reason,
            by=by,
            at=int(self._wall()),
            until=int(self._now() + asked.days * DAY_S),
            links=tuple(each for each in said if each in links),
            script=tuple(each for each in said if each not in links),
            usual_words=await asyncio.to_thread(_usual_words, said, await self._verdicts.verdicts()),
            rooms=rooms,
            after_version=(await self._archive.fresh_head()).version,
            after_long_version=(await self._archive.long.fresh_head()).version,
            has_every_link=True,
            all_rooms=asked.all_rooms,
        )

    async def remove(self, id: str, call: str | None = None) -> list[BenignRule]:
        """It stays listed, so that analysts can still see what it hid."""
        return await self.book.change(lambda old: [it.removed(self._now()) if it.id == id else it for it in old], call)

    async def _in_full(self, id: str) -> Group:
        """The group as it was last seen, with any keywords that its result had no room for, and their readings."""
        if (found := await self._keeping.newest(id)) is None:
            raise BadDecision(f"no retained version has a group {id}")
        try:
            conduct = await conduct_of(self._inquiry, *found)
        except NotRetained:
            return found[1]
        return replace(found[1], keywords=[*conduct.keywords, *conduct.usual_readings])

    async def record_of(self, rule: BenignRule) -> RuleRecord:
        await asyncio.gather(self._archive.fresh_head(), self._archive.long.fresh_head())
        await self.hiding.read_newest()
        hid = await asyncio.to_thread(_hidden_by, rule.id, self.hiding.versions, self._archive.oldest)
        return RuleRecord(**asdict(rule), hid=hid)


def _hidden_by(rule: str, versions: dict[int, Judgment], oldest: tuple[int, int]) -> list[HiddenGroup]:
    hid = dict[str, HiddenGroup]()
    for version, hidden in sorted(versions.items(), key=lambda each: (each[1].end, each[0])):
        for id, row in hidden.groups.items():
            if row.rule == rule and version >= oldest[is_long(version)]:
                first_seen = hid.pop(id).first_seen if id in hid else hidden.end
                hid[id] = HiddenGroup(id, version, first_seen, hidden.end, row.size)
    return list(hid.values())[::-1]


def _vouched_for(asked: NewRule, like: Group | None) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The keywords and the rooms."""
    texts = *map(_readings, asked.links), *map(_in_script, asked.scripts), like.keywords if like else []
    said = [word for words in texts for word in words]
    if not said:
        raise BadDecision("a rule needs a link, a script with some words, or a group that has keywords")
    rooms = () if asked.all_rooms else asked.rooms or (like.rooms if like else ())
    if not (rooms or asked.all_rooms):
        raise BadDecision("a rule needs the rooms in which it holds, unless it is for all rooms")
    return tuple(dict.fromkeys(said)), tuple(sorted(set(rooms)))


def _in_script(script: str) -> list[str]:
    return [*keywords(script), *sorted(other_links(script) | run_on_links(script) | unannounced_links(script))]


def _readings(link: str) -> list[str]:
    """Its keyword, all of it if that ends where another script begins, and any address that it holds."""
    found, whole = typed_keywords(link), run_on_links(refanged(link)) if len(link.split()) == 1 else frozenset()
    if not found or keys_of(found).links != {found[0]} or (len(found) > 1 and not whole):
        raise BadDecision(f"{link!r} is not one link")
    return [found[0], *sorted(whole | other_links(refanged(link)) - other_links(f"http://{found[0]}"))]


def _usual_words(said: Sequence[str], verdicts: list[Verdicts]) -> tuple[str, ...]:
    """The other words that analysts have ruled benign beside one of these links, or in this script."""
    own, words = keys_of(said), Counter[str]()
    for ruling in (each.standing for each in verdicts):
        if ruling and ruling.verdict == "benign" and ruling.basis:
            theirs = ruling.basis.keys
            if own.links & theirs.links or own.has_script_of(theirs) or (own.script and own.script <= theirs.script):
                words.update(sorted(theirs.words - theirs.links - own.words))
    return tuple(sorted(word for word, _ in words.most_common(MOST_USUAL_WORDS)))
