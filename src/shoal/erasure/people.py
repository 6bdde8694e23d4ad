"""Who is who, by the windows, the versions and the cases together. No I/O.

A name is one person's between two freeings of it. A result from before the retained aliases shows a freeing only by
what it calls a former holder. Where a freeing that nothing shows would change who is erased, that is a doubt.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby

from msgspec.structs import replace

from shoal.casework.speakers import WhoSpoke
from shoal.erasure.extent import extent_of
from shoal.erasure.mentions import Mention, Mentions, Place
from shoal.identity.holders import Identity
from shoal.identity.names import held_until
from shoal.records.record import stable_hash
from shoal.refresh.archive.freed import Freed
from shoal.windows.erasures import FAR, Erasure, Run, Stretch, is_stand_in

JUST_BEFORE_S = 0.001


class People:
    """`holders` must know every word of the mentions that are asked about. See `Survey` for the two times."""

    def __init__(self, holders: WhoSpoke, mentions: Mentions, since: int, aliases_since: int) -> None:
        self.holders, self._mentions, self._since, self._aliases_since = holders, mentions, since, aliases_since
        self.older_until = mentions.older_until
        self._continued = dict[Identity, Identity | None]()
        self._by_range = dict[str, dict[tuple[int, int], list[Mention]]]()

    def _labelled(self, mention: Mention) -> Identity:
        return self.holders.called(mention.member.label, mention.place.end)

    def behind(self, mention: Mention) -> list[Identity]:
        """Whom a member means. There are two if the name that they began under has since lapsed: the newer is first.

        A version may have been made before an alias came, so the label alone does not always tell.
        """
        (member, place), labelled = mention, self._labelled(mention)
        if place.start >= self._since:
            if any(labelled in self.holders.speakers(word, *place[:2]) for word in member.words):
                return [labelled]
            if speaker := self._speaker(mention):
                is_same = member.names and self._is_old(place) and self._continuing(labelled) in (None, speaker)
                return [speaker, labelled] if is_same else [speaker]
        if reissued := self._reissued(mention):
            return self.behind(reissued)
        if (
            not member.names
            and not held_until(member.label)
            and (lent := self.holders.lent_throughout(member.founder, *place[:2]))
        ):
            return [lent]
        return [later, labelled] if (later := self._continuing(labelled)) else [labelled]

    def _is_old(self, place: Place) -> bool:
        """Whether the result may have read aliases that have since expired. It looks back as far as it is long."""
        return 2 * place.start - place.end < self._since

    def _speaker(self, mention: Mention) -> Identity | None:
        """The one person who spoke under all its other names, or else under the first while the member had that.

        If several did, it is the one of them who spoke under the first too, or else who has ever had it.
        """
        (member, place), until = mention, held_until(mention.member.label) or FAR
        under_first = self.holders.speakers(member.founder, place.start, min(place.end, until))
        found = [self.holders.speakers(name, place.start, place.end) for name in member.names]
        common = set.intersection(*found) if found else under_first
        ever = {who for start, _, who in self.holders.spells(member.founder) if start < min(place.end, until)}
        return next((some.pop() for some in (common, common & under_first, common & ever) if len(some) == 1), None)

    def _reissued(self, mention: Mention) -> Mention | None:
        """The member who has this one's name in a later version of the range, if that no longer has this one."""
        member, place = mention
        if member.founder not in self._by_range:
            ranges = self._by_range[member.founder] = defaultdict(list)
            for each in self._mentions.under([member.founder]):
                ranges[each.place[:2]].append(each)
        later = [each for each in self._by_range[member.founder][place[:2]] if each.place.version > place.version > 0]
        if len({each.member.label for each in later} - {member.label}) != 1:
            return None
        newest = max(each.place.version for each in later)
        found = [each for each in later if each.place.version == newest]
        return found[0] if len(found) == 1 and member.founder in found[0].member.names else None

    def _continuing(self, labelled: Identity) -> Identity | None:
        """Who they are now, if an older result has them under a name that a retained alias gives to somebody."""
        if labelled not in self._continued:
            found = {
                self.holders.lent_throughout(name, each.place.start, each.place.end)
                for each in self._mentions.under([labelled.name])
                if each.member.founder == labelled.name and self._is_old(each.place)
                if self._labelled(each) == labelled
                for name in each.member.names
            } - {None, labelled}
            found = (self._followed_to(labelled) - {labelled}) or found
            self._continued[labelled] = found.pop() if len(found) == 1 else None
        return self._continued[labelled]

    def _followed_to(self, who: Identity) -> set[Identity | None]:
        """Who they were when a member list last saw them. It has followed them while their aliases were known."""
        trails = ([self.holders.called(*each) for each in trail] for trail in self._mentions.trails(who.name))
        return {trail[-1] for trail in trails if who in trail}

    def named(self, name: str) -> dict[Identity, float]:
        """Everyone who has had the name, each with one such time.

        A result cannot say whether a nick was a name too, so where the messages have expired it counts as one.
        """
        in_windows, in_results = self.holders.of(name), dict[Identity, float]()
        for mention in sorted(self._mentions.under([name]), key=lambda each: each.place):
            member, place = mention
            if name == member.founder or name in member.names or (place.start < self._since and in_windows):
                in_results[self.behind(mention)[0]] = _time_in(mention, name)
        return in_results | in_windows

    def last_held(self, name: str, erasure: Erasure) -> list[float]:
        """A time of the name's holder whom a later erasure meant, unless they had given it up and it may be another."""
        hashed, named = stable_hash(name), self.named(name)
        if hashed in erasure.shared:
            return [ts for ts in named.values() if erasure.held(hashed, ts) and ts >= erasure.since]
        ts = named.get(
            self.holders.at(name, max([*named.values(), *(link.ts for link, _ in self.holders.links(name))], default=0))
        )
        return [ts] if ts is not None and erasure.held(hashed, ts) else []

    def showing(self, nick: str) -> dict[Identity, Stretch]:
        """Everyone who has shown the nick, with the first and the last time."""
        times = self.holders.showing(nick)
        for each in self._mentions.under([nick]):
            if nick in each.member.nicks and each.place.start < self._since:
                times += [(self.behind(each)[0], ts) for ts in (each.place.start, _time_in(each, nick))]
        spans = dict[Identity, Stretch]()
        for who, ts in sorted(times):
            spans[who] = spans.get(who, (ts, ts))[0], ts
        return spans

    def at(self, name: str, ts: float) -> set[Identity]:
        """Who may have had the name then. Where the messages have expired, a result may know better than the aliases.

        A name counts before a nick. A result does not say when in its range each holder had the name.
        """
        holder = self.holders.at(name, ts)
        old = [each for each in self._mentions.under([name]) if each.place.start <= ts < each.place.end]
        old = [each for each in old if each.place.start < self._since]
        found = {
            self.behind(each)[0]
            for each in old
            if name in each.member.names or (name == each.member.founder and self._labelled(each) == holder)
        } or {self.behind(each)[0] for each in old if name in each.member.nicks}
        is_known = holder.name != name or holder.until - ts < 2 * JUST_BEFORE_S  # by an alias, or a label's time
        return {holder} if not found or (holder in found and is_known) else found

    def mentions_of(self, who: Identity) -> set[Mention]:
        def under(names: Iterable[str]) -> set[Mention]:
            return {each for each in self._mentions.under(names) if who in self.behind(each)}

        theirs = under(self._mentions.linked(self.holders.names_of(who)))
        return theirs | under([labelled.name for labelled, later in self._continued.items() if later == who])

    def doubt(self, who: Identity, typed: str) -> str | None:
        """Why it cannot be told whether the messages under their name are theirs, or an older member is they."""
        names, theirs = self.holders.names_of(who), self.mentions_of(who)
        said = self.holders.said_by(who)
        is_recent = typed in names or any(each.nick == typed for each in said)
        ends = [each.place.end for each in theirs if typed in each.member.words]
        if said and not is_recent and (last := max(ends, default=FAR)) < self._aliases_since:
            return (
                f"only older results know that name, as {who.name}, and whoever is {who.name} now may be somebody "
                f"else; give {who.name} to erase both, or the time {last - JUST_BEFORE_S:.3f} to erase only the older"
            )
        for mention in self._mentions.under([who.name]) - theirs:
            member, place = mention
            if who.name in member.names and who.since < place.start < self._aliases_since and place.end < who.until:
                return (
                    f"older results know {who.name} as a name of {member.label}, who may be the same person; give a "
                    f"time to erase only whoever had the name then, and erase {member.label} too if they are"
                )
        return None

    def doubt_of_forgotten(self, who: Identity, freed: Freed) -> str | None:
        """The same, if the ledger may have had no room for a freeing between an older result and their messages."""
        ends = (each.place.end for each in self.mentions_of(who) if each.member.label == who.name)
        old = [end for end in ends if end < self._aliases_since and freed.may_lack(who.name, end)]
        if not (old and (said := self.holders.said_by(who))):
            return None
        return (
            f"the cluster has had no room to note every freed name, so {who.name} in older results may be somebody "
            f"else; give the time {max(each.ts for each in said)!r} to erase both, or {max(old) - JUST_BEFORE_S:.3f} "
            "to erase only the older"
        )

    def erasure_of(self, who: Identity, typed: str, number: int, now: float, listed: Mapping[str, float]) -> Erasure:
        """`listed` has the allowlist's names that may mean accounts, each with the time at which it was listed."""
        theirs = self.mentions_of(who)
        older = {name for each in theirs for name in (each.member.founder, *each.member.names)}
        parts = self._parts_of(who, theirs)
        names = older.union(*map(self.holders.names_of, parts))
        others = self._mentions.under(names) - theirs
        disputed = {name for each in others for name in (each.member.founder, *each.member.names)}
        also = {typed, *(word for each in theirs for word in each.member.words)}
        erasure = extent_of(who, self.holders, also, number, now, older, disputed, parts)
        words = also | names | {each.nick for each in self.holders.said_by(who) if each.nick}
        theirs_from = self._theirs_from(who, theirs)
        earlier = {word for word in words - {typed} if listed.get(word, FAR) < theirs_from.get(word, -FAR)}
        if listed.get(who.name, FAR) < who.since:
            earlier.add(who.name)
        return replace(
            erasure,
            since=self._since,
            found_nobody=not (theirs or self.holders.of(who.name)),
            members=dict(_exceptions(erasure, theirs, others)),
            unlisted=frozenset(stable_hash(word) for word in words if not self._is_anothers(word, who)),
            still_listed=frozenset(map(stable_hash, earlier)),
        )

    def _parts_of(self, who: Identity, theirs: set[Mention]) -> set[Identity]:
        """With whoever they were before an alias lapsed, unless a stranger may be speaking under that name now.

        Each part began under a name that an earlier one had taken. Other likenesses may come from a late alias.
        """
        taken = defaultdict[Identity, set[str]](set)
        for mention in theirs:
            member, place = mention
            lent = (self.holders.lent_throughout(name, place.start, place.end) for name in member.names)
            for part in (*self.behind(mention)[1:], *filter(None, lent)):
                taken[part] |= member.names
        labelled, names = set(map(self._labelled, theirs)), set[str]().union(*taken.values())
        earlier = (each for each in taken if who.name in taken[each] or who in self._followed_to(each))
        known = (each for each in earlier if each in labelled or each.name in names)
        return {who, *(each for each in known if each.until < FAR or not self.holders.said_by(each))}

    def _theirs_from(self, who: Identity, theirs: set[Mention]) -> dict[str, float]:
        """By when each word was known to be theirs. What the allowlist had before that was not listed for them."""
        uses = [(each.ts, each.user) for each in self.holders.givings_to(who)]
        uses += [(each.ts, each.nick) for each in self.holders.said_by(who) if each.nick]
        times = {word: ts for ts, word in sorted(uses, reverse=True)}
        for member, place in theirs:
            times |= {word: min(times.get(word, FAR), place.end) for word in member.names | member.nicks}
        return times | dict.fromkeys((who.name, *(each.member.founder for each in theirs)), -FAR)

    def _is_anothers(self, word: str, who: Identity) -> bool:
        """Whether results call somebody else by it, or may."""
        mentions = (each for each in self._mentions.under([word]) if each.member.label == word)
        return any(who not in self.behind(each) for each in mentions) or any(
            other != who and other.name == word and not is_stand_in(word) for other in self.holders.of(word)
        )


def _time_in(mention: Mention, name: str) -> float:
    until = held_until(mention.member.label) if name == mention.member.founder else None
    return min(mention.place.end, until or FAR) - JUST_BEFORE_S


def _exceptions(erasure: Erasure, theirs: set[Mention], others: set[Mention]) -> Iterator[tuple[int, list[Run]]]:
    """For each label that the erasure's rule reads wrongly somewhere, when it is theirs and when it is not."""
    by_label = defaultdict[str, dict[int, bool]](dict)
    for is_theirs, mentions in ((False, others), (True, theirs)):
        for member, place in mentions:
            by_label[member.label][place.end] = is_theirs
    for label, ends in by_label.items():
        if any(erasure.is_member(label, end) != is_theirs for end, is_theirs in ends.items()):
            grouped = ((list(some), is_theirs) for is_theirs, some in groupby(sorted(ends), ends.__getitem__))
            yield stable_hash(label), [(some[0], some[-1], is_theirs) for some, is_theirs in grouped]
