"""Whether a settled candidate is a coordinated group or an innocent crowd. Only the root runs this."""

import math

import numpy as np

from shoal.analysis.chance import sigmas
from shoal.analysis.learn import Profile

FEWEST_MEMBERS = 5
LEAST_SCORE = 6.0


def score(profile: Profile) -> float:
    """Powers of ten in favour of the group, after paying for the choice of its members and words."""
    size, users = profile.tally.sums.members, profile.index.totals.users
    members = math.lgamma(users + 1) - math.lgamma(size + 1) - math.lgamma(users - size + 1)
    words = -np.log(profile.outside).sum()
    return float(profile.tally.evidence - members - words) / math.log(10)


def features(profile: Profile) -> dict[str, float]:
    tally, rooms, sums = profile.tally, profile.tally.rooms, profile.tally.sums
    share = rooms.size / profile.index.totals.messages
    total = np.array(rooms.members.sum())
    crowded = (rooms.members >= 3) & (sigmas(rooms.members, total, share) > 3) & (rooms.members > 2 * share * total)
    scale = sums.acts / sums.sampled_acts
    chat = sums.messages - sums.acts
    low = tally.by_acts[: 2 * profile.fewest_acts].sum()
    return {
        "n": sums.members,
        "score": score(profile),
        "typ": tally.typical_acts,
        "mean": sums.acts / sums.members,
        "occ": tally.by_bin.sum() / sums.members,
        "fringe": sums.fringe / sums.members,
        "low": low / sums.members,
        "sharp": float(sigmas(np.array(sums.members - low), np.array(sums.members + sums.others), np.array(0.4))),
        "devotion": sums.acts / sums.messages,
        "words": len(profile.words),
        "own": profile.own_words,
        "script": profile.own_words / profile.length,
        "shared": profile.shared_words,
        "sync": profile.synchrony,
        "z": profile.synchrony_sigmas,
        "gathered": rooms.acts[crowded].sum() / sums.sampled_acts,
        "chat": chat / sums.members,
        "home": rooms.chat[crowded].sum() * scale / max(chat, 1),
        "ofroom": rooms.chat[crowded].sum() * scale / max((rooms.size - rooms.acts * scale)[crowded].sum(), 1),
    }


def pattern(profile: Profile) -> str | None:
    f = features(profile)
    if f["n"] < FEWEST_MEMBERS or f["score"] < LEAST_SCORE:
        return None
    residents = f["gathered"] > 0.5 and (f["home"] > 0.3 or f["chat"] < 1)
    if profile.flood:
        repeated = f["mean"] >= 1.5
        if f["devotion"] >= 0.5:
            return "flood" if repeated or f["shared"] >= 4 else None
        return "flood" if f["shared"] >= 4 and (f["mean"] >= 2.5 or (not residents and f["sync"] > 10)) else None
    if f["typ"] < 3:
        if f["fringe"] > 0.3 or f["own"] < 2.5 or f["script"] < 0.4:
            return None
    elif f["fringe"] > (2 if profile.timed and f["occ"] >= 3 else 0.5) and f["low"] > 0.3:
        return None
    if residents and (f["script"] < 0.4 or (f["devotion"] < 0.5 and (f["ofroom"] > 0.5 or f["own"] < 2.5))):
        return None
    if profile.timed and f["occ"] >= 1.8:
        return "lockstep"
    return "steady" if (f["script"] >= 0.35 and f["devotion"] >= 0.15) or f["sharp"] > 3.5 else None
