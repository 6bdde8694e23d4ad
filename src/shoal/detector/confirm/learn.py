"""From a campaign's profile to its next signature. Only the root runs this."""

from dataclasses import replace

import numpy as np

from shoal.arrays import Array
from shoal.detector.confirm.profile import MOST_WORDS, RAREST, Profile
from shoal.detector.confirm.signature import Signature, exact

FEWEST_SAYERS = 3
IN_ROOM_TALK = 0.03
"""A word counts as this common in a room that is talking about it."""
LIKELIEST = 0.9
LEAST_INFORMATION = 3.0
STOP_WORD = 0.03
"""Words in this share of all messages are matched only when a signature has too little else."""
COMMON_WORD, AMPLE_INFORMATION = 0.003, 15.0
"""Nor are these, for a group that keeps time and has ample without them: in a large network, some bot repeats a line
with any three of them. With no times to go by, they help to show that a conversation has no edge."""
SURE_OF_TIMES = 20.0
"""In nats. Any few users coincide a little, and a signature that believed it would shut out the other members."""
MOST_EXPECTED = 8
"""A busy group's quiet members are not held to more acts than this."""


def is_worth_following(profile: Profile) -> bool:
    """A candidate can drift to words that everyone says, which are costly to match and prove nothing."""
    tally = profile.tally
    lost = tally.sums.evidence > 0 and tally.sums.fringe > 3 * profile.size and profile.size >= 30 and profile.waves < 2
    return not lost and profile.information.sum() >= LEAST_INFORMATION


def _without(profile: Profile, share: float, enough: float) -> Profile:
    """Less the words in this share of all messages, if the rest give an act `enough` nats."""
    kept = profile.outside < share
    if profile.information[kept].sum() < enough:
        return profile
    return replace(profile, words=profile.words[kept], inside=profile.inside[kept], outside=profile.outside[kept])


def signature_of(profile: Profile) -> Signature:
    """With new leads, which may come at other times, the signature asks nothing of time."""
    leads, lead_rates = _leads(profile)
    keeps_time = profile.timed and profile.timing > SURE_OF_TIMES
    timed, copied = keeps_time and not len(leads), profile.copied and not len(leads)
    profile = _without(profile, STOP_WORD, 2 * LEAST_INFORMATION)
    if keeps_time and profile.waves >= 2:
        profile = _without(profile, COMMON_WORD, AMPLE_INFORMATION)
    own_words = profile.own_words
    inside = np.concatenate([profile.inside, lead_rates]) * own_words / (own_words + lead_rates.sum())
    inside = np.minimum(inside, LIKELIEST)[:, None]
    outside = np.concatenate([profile.outside, np.zeros(len(leads))])[:, None] + np.array([RAREST, IN_ROOM_TALK])
    absent = np.log1p(-inside) - np.log1p(-outside[:, :1])
    when = _own_times(profile) if timed else profile.index.bins.shares
    return Signature(
        words=np.concatenate([profile.words, leads]),
        weights=exact(np.log(inside / outside) - absent),
        base=float(absent.sum()),
        fewest_words=1 if own_words < 2.5 else 2 if own_words < 5 else 3,
        rates=when * min(profile.tally.typical_acts, MOST_EXPECTED),
        timed=timed,
        fewest_acts=1 if copied else profile.fewest_acts,
        least_evidence=0.0 if copied else 0.5 * float(np.log(profile.index.totals.users / profile.size)),
        leaning=profile.tally.leaning,
    )


def _own_times(profile: Profile) -> Array:
    """Each bin's share of the acts, with some left for the next bins and for any time at all."""
    acts = profile.tally.acts_by_bin
    return np.asarray(0.95 * np.convolve(acts / acts.sum(), [0.1, 0.8, 0.1])[1:-1] + 0.05 * profile.index.bins.shares)


def _leads(profile: Profile) -> tuple[Array, Array]:
    """Screened words that many members say outside their acts, and few others say at all; and their rates."""
    leads, sums = profile.tally.leads, profile.tally.sums
    theirs = leads.messages * sums.members / sums.sampled_members >= 0.7 * leads.uses
    at = np.flatnonzero(theirs & (leads.members >= max(FEWEST_SAYERS, 0.4 * sums.sampled_members)))
    at = at[~np.isin(leads.word[at], profile.words)][:MOST_WORDS]
    return leads.word[at], leads.messages[at] / sums.sampled_acts
