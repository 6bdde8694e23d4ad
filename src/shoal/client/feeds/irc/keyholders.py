"""Who each name stands for, by the aliases that a listener has sent.

An alias outlives the connection that sent it. A listener that forgot its aliases would take a mask that it had given to
an address for a free one, and two clones would then be that one person. So this outlasts connections and restarts.
But names may change hands in the gap, and only another listener would know. So no alias from before it is renewed.
"""

import json
from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

NOTE_PREFIX, COMPANY_PREFIX, SIGN_PREFIX = "person ", "company ", "signed on "


@dataclass(eq=False)
class Keyholder:
    """`key` is what their aliases point to, and `mask` the last that they wore. They hold the `announced` names too.

    `company` is how many other connections were at their address when they were last heard. Their connection had
    `signed_on` at that time, if the server has told it.
    """

    key: str
    mask: str = ""
    seen_at: float = 0.0
    announced: dict[str, float] = field(default_factory=dict)
    company: int = 0
    signed_on: str = ""


def _sign_on(person: Keyholder) -> tuple[str, str]:
    return person.mask.partition("!")[2], person.signed_on


class Keyholders:
    """The notes are the latest from `changes`. They use `json`, since a nick may not be UTF-8."""

    def __init__(
        self, notes: Iterable[bytes] = (), companies: Iterable[bytes] = (), signs: Iterable[bytes] = ()
    ) -> None:
        company = dict(map(json.loads, companies))
        people = [Keyholder(**each, company=company.get(each["key"], 0)) for each in map(json.loads, notes)]
        signed_on = dict(map(json.loads, signs))
        for person in people:
            person.signed_on = signed_on.get(person.key, "")
        self._by_name = {name: person for person in people for name in (person.key, *person.announced)}
        self._changed_keys = set[str]()
        self._lost_sight_of = set[Keyholder]()
        self._sign_ons = Counter[tuple[str, str]]()

    def lose_sight(self) -> None:
        self._lost_sight_of = set(self._by_name.values())
        self._sign_ons = Counter(map(_sign_on, self._lost_sight_of))

    def has_own_sign_on(self, person: Keyholder) -> bool:
        """Whether nobody else at their address is known to have signed on in the same second, before the last gap."""
        return self._sign_ons[_sign_on(person)] <= 1

    def is_out_of_sight(self, person: Keyholder) -> bool:
        return person in self._lost_sight_of

    def find_again(self, person: Keyholder, name: str) -> None:
        """One of their names becomes their key. It needs no alias, so it stands for whoever any listener last said."""
        self._lost_sight_of.discard(person)
        if name != person.key:
            person.announced[person.key] = 0.0
            person.announced.pop(name, None)
            self.change_key(person, name)

    def get(self, name: str) -> Keyholder | None:
        return self._by_name.get(name)

    def get_or_add(self, name: str) -> Keyholder:
        return self._by_name.setdefault(name, Keyholder(name))

    def wear(self, person: Keyholder, mask: str, ts: float) -> None:
        person.mask, person.seen_at = mask, ts
        self._changed_keys.add(person.key)

    def give(self, name: str, person: Keyholder, ts: float) -> None:
        if earlier := self._by_name.get(name):
            earlier.announced.pop(name, None)
            self._changed_keys.add(earlier.key)
        self._by_name[name], person.announced[name] = person, ts
        self._changed_keys.add(person.key)

    def take_back(self, name: str, person: Keyholder, ts: float) -> None:
        """If it was theirs, it becomes a key of its own, and so stands for whoever any listener last said."""
        if person.announced.pop(name, None) is not None:
            self._by_name[name] = Keyholder(name, seen_at=ts)
            self._changed_keys.update((person.key, name))

    def change_key(self, person: Keyholder, key: str) -> None:
        self._changed_keys.update((person.key, key))
        self._by_name[key], person.key = person, key

    def forget(self, before: float, present: Collection[Keyholder | None]) -> None:
        for name, person in list(self._by_name.items()):
            if person.seen_at <= before and person not in present:
                self._changed_keys.add(self._by_name.pop(name).key)
                self._lost_sight_of.discard(person)

    def changes(self) -> dict[str, bytes | None]:
        """The notes of each key that has changed since the last call, or None for those that it no longer has.

        The company and the sign-on have notes of their own, so that earlier releases can still read the spool.
        """
        keys, self._changed_keys = self._changed_keys, set()
        notes = dict[str, bytes | None]()
        for key in keys:
            fields = dict(vars(person)) if (person := self._by_name.get(key)) and person.key == key else {}
            company, signed_on = fields.pop("company", 0), fields.pop("signed_on", "")
            notes[SIGN_PREFIX + json.dumps(key)] = json.dumps([key, signed_on]).encode() if signed_on else None
            notes[NOTE_PREFIX + json.dumps(key)] = json.dumps(fields).encode() if fields else None
            notes[COMPANY_PREFIX + json.dumps(key)] = json.dumps([key, company]).encode() if company else None
        return notes
