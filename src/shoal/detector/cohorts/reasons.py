"""A cohort's traits in words. They say that people share a fact, and never what its value is."""

import math

import numpy as np

from shoal.arrays import Array
from shoal.detector.cohorts.bursts import Clock
from shoal.detector.cohorts.membership import Signature
from shoal.detector.cohorts.traits import ARRIVALS, MANNERS, SWEEP_S, SWEPT_ROOMS, TOURED_ROOMS, Family
from shoal.detector.judge.model import MOST_REASONS

LEAST_SHARE = 0.2

_OF_ONE = {
    Family.JOINED: "joined one room within {seconds} seconds, when {usual} would be usual",
    Family.PASSED: "began to post in one room within {seconds} seconds, when {usual} would be usual",
    Family.ENTERED: "began to post in one room within {seconds} seconds, when {usual} would be usual",
    Family.OLD_BATCH: "have accounts that were made within the same two hours, over a day ago",
    Family.NEW_BATCH: "have new accounts, which were made within the same two hours",
    Family.ORIGIN: "share a tag that goes with their accounts, as a network's does",
    Family.CONTENT: "posted something with the same tag, such as a picture",
    Family.SHAPE: "posted a link of their own, and those links have one shape",
    Family.ROAMS: "posted in several rooms, and chatted in none",
    Family.TOURS: f"posted briefly in {TOURED_ROOMS} rooms or more",
    Family.DROPS_LINKS: "posted their links in several rooms, and little else",
    Family.SWEEPS: f"posted in {SWEPT_ROOMS} rooms within {SWEEP_S:.0f} seconds",
    Family.NOISE: "wrote almost only words that are in no other message",
    Family.BRIDGED: "came over a bridge",
}
_OF_SEVERAL = {
    Family.JOINED: "joined a room in one of {count} bursts",
    Family.PASSED: "began to post in a room in one of {count} bursts",
    Family.ENTERED: "began to post in a room in one of {count} bursts",
    Family.OLD_BATCH: "have accounts that were made in a few batches, over a day ago",
    Family.NEW_BATCH: "have new accounts, which were made in a few batches",
    Family.ORIGIN: "have one of {count} tags that go with their accounts, as a network's does",
    Family.CONTENT: "posted something with one of {count} tags, such as a picture",
    Family.SHAPE: "posted a link of their own, and those links have only a few shapes",
}


def reasons(signature: Signature, shares: Array, clock: Clock) -> list[str]:
    """`shares` has, for each family, the members who have its first trait, and those who have any.

    Of bursts and of manners, only the one that most members have is told. A rarer manner goes before a commoner one.
    """
    told = [family for family in _OF_ONE if family not in ARRIVALS + MANNERS]
    told += [max(kind, key=lambda family: shares[family, 1]) for kind in (ARRIVALS, MANNERS[::-1])]
    told = sorted((each for each in told if shares[each, 1] >= LEAST_SHARE), key=lambda each: (-shares[each, 1], each))
    return [_sentence(signature, family, shares[family], clock) for family in told[:MOST_REASONS]]


def _sentence(signature: Signature, family: Family, shares: Array, clock: Clock) -> str:
    (first, in_all), traits = shares.tolist(), np.flatnonzero(signature.family == family)
    start, end = clock.span(int(signature.key[traits[0]]))
    usual = round(float(signature.usual[traits[0]]))
    others = f"about {usual:,}" if usual else "hardly any"
    share, wording = (first, _OF_ONE) if first >= 0.9 * in_all else (in_all, _OF_SEVERAL)
    who = "All of them" if share == 1 else f"{min(share, 0.99):.0%} of them"
    return f"{who} {wording[family].format(seconds=math.ceil(end - start), usual=others, count=len(traits))}."
