"""Whether a settled candidate is a coordinated group or an innocent crowd. Only the root runs this.

Beating chance is not enough, since people who discuss one thing beat it too. A group must also have an edge, and
either keep time or keep to a script. Among a room's regulars, who hear each other, the bar is higher still.
"""

from typing import NamedTuple

import numpy as np

from shoal.detector.chance import sigmas
from shoal.detector.confirm.profile import Profile

FEWEST_MEMBERS = 5
FEWEST_ON_LITTLE = 12
"""Fewer accounts that repeat one text at no set time may be one person who keeps asking under new names."""
HANDFUL = 8
"""Fewer accounts with no times in common must each be a clear case, since a few people can share any phrase."""
LEAST_SCORE = 6.0
"""And at least 1 for each member: a large crowd of doubtful cases is not one clear case."""
PHRASE_WORDS = 2.5
SENTENCE_WORDS = 4.0


class Setting(NamedTuple):
    """Whether the members act together in rooms that they belong to, and their share of those rooms' other talk."""

    regulars: bool
    share_of_talk: float


def pattern_of(profile: Profile) -> str | None:
    if profile.size < FEWEST_MEMBERS or profile.score < max(LEAST_SCORE, profile.size):
        return None
    setting = setting_of(profile)
    if profile.copied and (profile.brief or profile.tally.typical_acts < 2):
        return "flood" if _is_flood(profile, setting) else None
    if not _has_edge(profile) or (setting.regulars and not _stands_out(profile, setting)):
        return None
    if _in_lockstep(profile):
        return "lockstep"
    if profile.size < HANDFUL and (_marginal(profile) or profile.tally.sums.fringe):
        return None
    devoted = _scripted(profile) and profile.tally.devotion >= 0.15
    return "steady" if (devoted or _exclusive(profile)) and not _is_language(profile) else None


def setting_of(profile: Profile) -> Setting:
    rooms, sums = profile.tally.rooms, profile.tally.sums
    share, visits = rooms.size / profile.index.totals.messages, rooms.members.sum()
    crowded = (rooms.members >= 3) & (rooms.members > 2 * share * visits) & (sigmas(rooms.members, visits, share) > 3)
    crowded |= 2 * rooms.acts > sums.sampled_acts
    scale, chat = sums.acts / sums.sampled_acts, sums.messages - sums.acts
    chat_there = rooms.chat[crowded].sum() * scale
    visitors = chat >= sums.members and chat_there <= min(0.3 * chat, sums.acts)
    gathered = 2 * rooms.acts[crowded].sum() > sums.sampled_acts
    return Setting(gathered and not visitors, chat_there / max((rooms.size - rooms.acts * scale)[crowded].sum(), 1))


def _is_flood(profile: Profile, setting: Setting) -> bool:
    """Crowds also send one text once each, but it is short, or spreads slowly, or comes between their other talk."""
    tally = profile.tally
    acts, long = tally.sums.acts / profile.size, profile.shared_words >= SENTENCE_WORDS
    if not profile.brief:
        return tally.devotion >= 0.8 and profile.size >= FEWEST_ON_LITTLE
    if tally.devotion >= 0.7:
        return long or acts >= 1.5
    return long and (acts >= 2 or (not setting.regulars and profile.synchrony > 10))


def _has_edge(profile: Profile) -> bool:
    """Interest in a subject fades: many mention it once, and fewer twice. People are in a group or out of it."""
    tally = profile.tally
    fringe = tally.sums.fringe / profile.size
    if tally.typical_acts < 3:
        enough = tally.typical_acts == 2 and (_in_lockstep(profile) or profile.size >= FEWEST_ON_LITTLE)
        return enough and fringe <= 0.3 and profile.own_words >= PHRASE_WORDS and _scripted(profile)
    return fringe <= (4 if _drilled(profile) else 0.5) or _marginal(profile) <= 0.3 * profile.size


def _stands_out(profile: Profile, setting: Setting) -> bool:
    """Regulars cheer and chant together, and address one person. A group is a minority, or says nothing else."""
    devotion, drilled = profile.tally.devotion, _drilled(profile) and _exclusive(profile)
    if profile.own_words >= PHRASE_WORDS:
        return (_scripted(profile) or drilled) and (devotion >= 0.8 or setting.share_of_talk <= 0.5)
    if _in_lockstep(profile):
        return devotion >= 0.85 and drilled and profile.occasions >= 0.65 * profile.waves
    return devotion >= 0.85 and _scripted(profile)


def _in_lockstep(profile: Profile) -> bool:
    in_waves = profile.timed and profile.waves >= 2 and profile.occasions >= 1.8
    return in_waves and (_scripted(profile) or (profile.timing > 25 and profile.synchrony >= 2))


def _drilled(profile: Profile) -> bool:
    return _in_lockstep(profile) and profile.occasions >= 3


def _scripted(profile: Profile) -> bool:
    return profile.own_words >= 0.4 * profile.length


def _marginal(profile: Profile) -> int:
    """Members with less than twice the acts that it takes to be one."""
    return int(profile.tally.by_acts[: 2 * profile.fewest_acts].sum())


def _exclusive(profile: Profile) -> bool:
    """Nearly all who act do so again, and most do so often. On a subject of real chat, about half go on each time."""
    size, others, marginal = profile.size, profile.tally.sums.others, _marginal(profile)
    surprise = np.hypot(sigmas(size, size + others, 0.6), sigmas(size - marginal, size, 0.55))
    return bool(surprise > 4 and others <= 0.3 * size and marginal <= 0.4 * size)


def _is_language(profile: Profile) -> bool:
    """Speakers of another language have many own words, whose rates fall as Zipf's law says. A script's are level."""
    return len(profile.words) >= 30 and bool(np.sort(profile.inside)[-5] > 3.5 * np.median(profile.inside))
