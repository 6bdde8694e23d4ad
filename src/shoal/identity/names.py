"""What results call a person: the name that they began under, and until when, if that name has since been freed."""

import contextlib
from collections.abc import Sequence
from datetime import UTC, datetime

from shoal.records.folding import FORMER_HOLDER, exact, fold

SHOWN_S = 2e-6  # `held_until` is early by less than this


def former_holder(name: str, until: float) -> str:
    return f"{name} (until {datetime.fromtimestamp(until, UTC).replace(tzinfo=None).isoformat()}Z)"


def founding_name(person: str) -> str:
    """The name whose lane is the person's."""
    return former[1] if (former := FORMER_HOLDER.fullmatch(person)) else person


def held_until(person: str) -> float | None:
    """The last moment at which a former holder had the name, to the microsecond that is shown."""
    if former := FORMER_HOLDER.fullmatch(person):
        with contextlib.suppress(ValueError):
            return datetime.fromisoformat(former[2].removeprefix(" (until ").removesuffix(")")).timestamp() - 1e-6
    return None


def name_key(id: str, exact_ids: bool) -> str:
    """The form in which a user's id is saved. A nick is compared with names in the same form."""
    return exact(id) if exact_ids else fold(id)


def as_shown(typed: str, exact_ids: bool) -> str:
    """What results call the name that somebody typed, which may be a former holder's."""
    former = FORMER_HOLDER.fullmatch(typed)
    return name_key(former[1], exact_ids) + former[2] if former else name_key(typed, exact_ids)


SAME_EVENT_S = 1.0  # as whole-second stamps may differ; a later one may well be a new holder's, and so is kept


def likely_ids(shown: str, other_names: Sequence[str]) -> tuple[str, ...]:
    """For a person whose ids were not kept. A first name that they have left for another may be anybody's by now."""
    has_left = other_names and held_until(shown)
    return tuple(other_names) if has_left else (founding_name(shown), *other_names)
