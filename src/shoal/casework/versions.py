"""The list of retained versions and the answer to a look-up, as clients read them."""

from collections.abc import Sequence

import msgspec

from shoal.casework.case import KeptCase
from shoal.windows.outage import Outage


class Version(msgspec.Struct):
    """`superseded_by` is the newest version of the same range, if this is not it. `missing` counts windows.

    `failure` says why the range could not be analysed. An `interim` version will not be reissued.
    """

    version: int
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    missing: int
    superseded_by: int | None
    failure: str | None = None
    interim: bool = False


class Versions(msgspec.Struct):
    """Newest first. Pass `next` as `before` for older ones; it is null on the last page.

    `outages` are the stretches in which the cluster was down. Their periods have a version only if a backlog came.
    """

    versions: list[Version]
    next: int | None
    outages: list[Outage] = []


class Match(msgspec.Struct):
    """A group as one stored version has it. `member` is the person behind the name that was looked up.

    `current_id` differs from `group` if that was a stop-gap id.
    """

    result: Version
    group: str
    score: float
    size: int
    status: str
    keywords: Sequence[str]
    member: str | None
    current_id: str


class Matches(msgspec.Struct):
    """Newest first. `unreadable` lists the versions of this page that could not be searched just now.

    `people` have held a user's name as an alias or a nick, and were searched for too. Null if that is unknown.
    The first page also has the kept `cases` that match, which may be older than every version, and the
    `unreadable_cases` that could not be searched for a user. Its `campaigns` are the matches in long results, each
    in the newest that has it. `read_as` is what was looked up, if that is not what was typed, and `notes` say so.
    With `exact_ids`, a user's name was not folded.
    """

    matches: list[Match]
    searched: int
    unreadable: list[int]
    next: int | None
    people: list[str] | None
    cases: list[KeptCase] = []
    unreadable_cases: list[KeptCase] = []
    campaigns: list[Match] = []
    read_as: str | None = None
    exact_ids: bool = False
    notes: list[str] = []

    @property
    def is_empty(self) -> bool:
        """Whether all was searched, and nothing found."""
        found = self.matches, self.unreadable, self.cases, self.unreadable_cases, self.campaigns
        return self.people == [] and not any(found)

    def since(self, time: float) -> "Matches":
        """Without the ranges that had ended by then."""
        matches, campaigns = ([it for it in some if it.result.end > time] for some in (self.matches, self.campaigns))
        cases = [each for each in self.cases if each.end > time]
        return msgspec.structs.replace(self, matches=matches, campaigns=campaigns, cases=cases)
