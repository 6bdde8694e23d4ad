"""Whether a settled candidate is a coordinated group or an innocent crowd. Only the root runs this."""

import math

import numpy as np

from shoal.analysis.chance import sigmas
from shoal.analysis.index import Index
from shoal.analysis.learn import Profile

FEWEST_MEMBERS = 5
LEAST_SCORE = 6.0


def score(profile: Profile, index: Index) -> float:
    """Powers of ten in favour of the group, after paying for the choice of its members, words and times."""
    tally, users = profile.tally, index.totals.users
    members = math.lgamma(users + 1) - math.lgamma(tally.members + 1) - math.lgamma(users - tally.members + 1)
    words = -np.log(profile.outside).sum()
    return float(tally.evidence - members - words) / math.log(10)


def features(profile: Profile, index: Index) -> dict[str, float]:
    tally, rooms = profile.tally, profile.tally.rooms
    share = rooms.size / index.totals.messages
    total = np.array(rooms.members.sum())
    crowded = (rooms.members >= 3) & (sigmas(rooms.members, total, share) > 3) & (rooms.members > 2 * share * total)
    scale = tally.acts / tally.sampled_acts
    chat = tally.messages - tally.acts
    fewest = max(2, round(tally.typical_acts / 5))
    return {
        "n": tally.members,
        "score": score(profile, index),
        "typ": tally.typical_acts,
        "mean": tally.acts / tally.members,
        "occ": tally.by_bin.sum() / tally.members,
        "fringe": tally.fringe / tally.members,
        "low": tally.by_acts[: 2 * fewest].sum() / tally.members,
        "devotion": tally.acts / tally.messages,
        "words": len(profile.words),
        "own": profile.inside.sum(),
        "script": profile.inside.sum() / profile.length,
        "shared": profile.shared_words,
        "sync": profile.synchrony,
        "z": profile.synchrony_sigmas,
        "gathered": rooms.acts[crowded].sum() / tally.sampled_acts,
        "chat": chat / tally.members,
        "home": rooms.chat[crowded].sum() * scale / max(chat, 1),
        "ofroom": rooms.chat[crowded].sum() * scale / max((rooms.size - rooms.acts * scale)[crowded].sum(), 1),
    }


def pattern(profile: Profile, index: Index) -> str | None:
    f = features(profile, index)
    if f["n"] < FEWEST_MEMBERS or f["score"] < LEAST_SCORE:
        return None
    residents = f["gathered"] > 0.5 and (f["home"] > 0.3 or f["chat"] < 1)
    if profile.copied and profile.brief:
        repeated = f["mean"] >= 1.5
        if f["devotion"] >= 0.5:
            return "flood" if repeated or f["shared"] >= 4 else None
        return "flood" if f["shared"] >= 4 and (f["mean"] >= 2.5 or (not residents and f["sync"] > 10)) else None
    if f["typ"] < 3 or (f["fringe"] > 0.5 and f["low"] > 0.3):
        return None
    if residents and (f["script"] < 0.4 or (f["devotion"] < 0.5 and (f["ofroom"] > 0.5 or f["own"] < 2.5))):
        return None
    if profile.timed and f["occ"] >= 2.5:
        return "lockstep"
    return "steady" if f["script"] >= 0.35 and f["devotion"] >= 0.15 else None
