"""What analysts and ban tools are told of the log of decisions, and what they may ask of it."""

from typing import Annotated, Literal

import msgspec
import xxhash
from msgspec import UNSET, UnsetType

from shoal.casework.decisions import Author, Finding, Intake, Name, Reason, Ruling, Verdicts

PersonNumber = Annotated[int, msgspec.Meta(ge=0, lt=10**12)]


class Sparing(msgspec.Struct):
    """The decision that keeps somebody out: an exception to a `verdict` on a `group`, or a release."""

    sequence: int
    kind: Literal["exception", "release"]
    group: str | None
    verdict: Finding | None
    reason: str
    by: str
    at: int


class PassedOver(msgspec.Struct):
    """A member whom a verdict does not cover, unless it includes them by name."""

    name: str
    decision: Sparing


class VerdictOutcome(msgspec.Struct, kw_only=True):
    """What a change does, when the `standing` verdict gives way to this `verdict`, which then has `covered` people.

    The `added` join the group's cover, and the `removed` lose its standing verdict. The `banned` join the ban list, and
    the `released` leave it. `still_banned` has the other groups that ban anybody who is removed or left out. `groups`
    are the others whose covers change. A save that gives this `fingerprint` is refused unless it would do the same.
    """

    verdict: Finding | None
    standing: Finding | None
    revision: int
    covered: int
    added: list[str] = []
    removed: list[str] = []
    banned: list[str] = []
    released: list[str] = []
    still_banned: dict[str, list[str]] = {}
    passed_over: list[PassedOver] = []
    allowlisted: list[str] = []
    groups: list[str] = []
    fingerprint: str = ""

    def __post_init__(self) -> None:
        people = self.added, self.removed, self.banned, self.released, self.still_banned, self.allowlisted
        facts = self.verdict, self.standing, people, [each.name for each in self.passed_over], self.groups
        self.fingerprint = xxhash.xxh3_64_hexdigest(msgspec.json.encode(facts))


class ChangedVerdicts(Verdicts):
    """`released` are those who have left the ban list by this change, and is absent if there are none."""

    released: list[str] | UnsetType = UNSET
    outcome: VerdictOutcome | UnsetType = UNSET


class Addition(msgspec.Struct):
    """The `members` whom a verdict took in at once from a `version`, and still covers as newcomers."""

    sequence: int
    at: int
    version: int
    members: list[str]


class TakenIn(msgspec.Struct):
    """The standing verdict's `intake`, if it has one, and the `additions` whose people no analyst has been shown."""

    group: str
    revision: int
    intake: Intake | None
    additions: list[Addition]


class GroupVerdict(msgspec.Struct):
    """Somebody who `is_newcomer` was taken in by the verdict, and no analyst has been shown them with it."""

    group: str
    ruling: Ruling
    is_newcomer: bool = False


class PersonStanding(msgspec.Struct):
    """The standing `verdicts` that cover a `person`, whose number lasts whatever they are called.

    One who `is_undecided` was both banned and left out when the cluster was upgraded.
    """

    person: int
    name: str
    other_names: list[str]
    ids: list[str]
    is_banned: bool
    is_undecided: bool
    verdicts: list[GroupVerdict]
    spared_by: Sparing | None


class BannedPerson(msgspec.Struct, gc=False):
    """The `ids` are those under which their ruled messages were sent.

    Somebody whom verdicts have banned under several names has a row for each.
    """

    person: int
    name: str
    ids: list[str]
    groups: list[str]
    is_undecided: bool


class BanList(msgspec.Struct):
    """Everybody whom a `coordinated` verdict covers, after the events whose `sequence` is at most `position`.

    `in_doubt_after` is that of the last restore which may have lost decisions.
    """

    position: int
    in_doubt_after: int | None
    undecided: int
    people: list[BannedPerson]


class DecisionRow(msgspec.Struct, kw_only=True, gc=False):
    """What one decision did to one person. Its rows share a `sequence`."""

    sequence: int
    at: int
    decision: str
    """The kind of entry in the log, such as `verdict`, `withdrawal`, `undo`, `release` or `inclusion`."""
    person: int
    name: str
    ids: list[str]
    verdict: Finding | None
    """The group's verdict, if that covers them afterwards."""
    previous: Finding | None
    """The same for before."""
    ban: Literal["banned", "released"] | None
    """Whether they joined the ban list by it, or left it."""
    group: str | None
    other_groups: list[str]
    """Those whose verdicts have stopped covering them, as by an exception or a release."""
    by: str
    signed: str
    reason: str
    version: int | None
    made_by: str | None = None
    """The token that made the group, if an analyst did."""
    made_from: str | None = None


class PersonAsked(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """Somebody whom a decision has named: by a `name` or an id that they have had, or by their number as a `person`."""

    name: Name | None = None
    person: PersonNumber | None = None

    def __post_init__(self) -> None:
        if (self.name is None) == (self.person is None):
            raise ValueError("give exactly one of `name` and `person`")


class PersonDecision(PersonAsked, kw_only=True):
    """A decision on one person. `by` is free text, for those who share a token."""

    reason: Reason
    by: Author = ""

    def __post_init__(self) -> None:
        super().__post_init__()
        if not self.reason.strip():
            raise ValueError("a decision needs a reason")


class PersonDecided(msgspec.Struct):
    """How a `person` stands now, the names and ids that have left the ban list, and the `groups` that had them."""

    person: PersonStanding
    released: list[str]
    released_ids: list[str]
    groups: list[str]


GROUP_ID = "[gm]-[0-9a-f]{1,32}"
GroupId = Annotated[str, msgspec.Meta(pattern=f"^{GROUP_ID}$")]


class GroupSeen(msgspec.Struct):
    """The version in which a group was shown, or null for its kept case, and the revision of its verdicts then.

    `fingerprint` changes with the members whom a verdict would cover, and with those who are on the allowlist.
    """

    id: GroupId
    version: Annotated[int, msgspec.Meta(ge=1, lt=10**12)] | None
    seen: int
    fingerprint: Annotated[str, msgspec.Meta(max_length=32)]


class GroupReached(GroupSeen):
    """A verdict would cover its `members`, but not the `excepted`, who are spared by the decisions in `passed_over`.

    Its standing `verdict` also covers the `others`. Any other verdict drops them. Giving it again keeps them, `adds` so
    many people, and does not cover the members whom it has `left_out`.
    Only a long result has the `long_members`, so they would not be covered.
    """

    members: list[str]
    excepted: list[str]
    keywords: list[str]
    verdict: Finding | None
    assignee: str | None
    others: list[str] = []
    passed_over: list[PassedOver] = []
    allowlisted: list[str] = []
    adds: int = 0
    left_out: list[str] = []
    long_members: list[str] = []

    def as_seen(self) -> GroupSeen:
        return GroupSeen(self.id, self.version, self.seen, self.fingerprint)
