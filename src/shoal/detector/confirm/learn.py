"""From a campaign's profile to its next signatures.

Where the counts leave it open who belongs, both readings are followed, and the judge chooses between them. The first
rounds take in whoever may belong, so that a campaign's other parts come to light. The last asks each member for
evidence of their own.
"""

import math

import numpy as np
import xxhash

from shoal.arrays import Array
from shoal.arrays.runs import distinct, is_in
from shoal.detector.confirm.match import LONGEST_ODDS
from shoal.detector.confirm.profile import (
    ALIKE,
    ALONE,
    FEWEST_MEMBERS,
    LONG_TEXT,
    MINORITY,
    MOST,
    MOST_WORDS,
    PHRASE,
    RAREST,
    SAME_SCRIPT,
    SENTENCE,
    STOP_WORD,
    Profile,
)
from shoal.detector.confirm.signature import ANY_TALK, Marks, Signature, no_leaning
from shoal.detector.confirm.split import parts_of
from shoal.detector.confirm.tally import Words
from shoal.detector.everyday import is_everyday, is_plain
from shoal.detector.index.tokens import is_address

FEWEST_SAYERS, LEAST_SIGMAS = 3, 4.0
IN_ROOM_TALK = 0.03
"""A word counts as this common in a room that is talking about it, less the share of its uses that are the group's."""
LIKELIEST = 0.9
LEAST_INFORMATION = 3.0
COMMON_WORD, AMPLE_INFORMATION = 0.003, 15.0
"""Words this common are not matched for a group that keeps time and has ample without them: in a large network, some
bot repeats a line with any three of them. With no times to go by, they help to show that a conversation has no edge."""
SURE_OF_TIMES = 20.0
"""In nats. Any few users coincide a little, and a signature that believed it would shut out the other members."""
OWN_TIMES = 0.95
"""The share of acts that a signature expects at the times seen so far."""
MOST_EXPECTED = 8
"""A busy group's quiet members are not held to more acts than this, or than LEAST_EFFORT if that is more. An act must
beat its sender's number of messages, so a fixed bound would hide the busiest."""
LEAST_EFFORT = 0.2
"""A member of a group that repeats itself has at least this share of the typical member's acts."""
MANY_SINGLES = 0.15
"""With this share of members who act once, acting once is one of the group's ways."""
STEEPEST = 4
"""Where single acts outnumber pairs of acts by more than this, they are other people's."""
THROWAWAY = 0.85
"""Where this share of the members say nothing else, a talker with one act was copied by them, or quotes them."""
ANCHOR_INSIDE, ANCHOR_OURS = 0.6, 0.1
"""An anchor is a name or link that most acts hold, and of whose uses the group makes at least this share."""
MOST_ANCHORS, NEARLY_ALL = 2, 0.85
ANCHOR_BONUS = 10.0
"""In nats. An anchor among words that vary is all there is to go by, so it must be enough."""
RESEMBLANCE, AMPLE_ODDS = 0.35, 8.0
"""An act needs this share of the nats that the typical act has above AMPLE_ODDS. Two campaigns can have a few words in
common that ordinary talk lacks, and would drift into one."""
LEAD_OURS, LEAD_LIFT = 0.2, 8
"""The members make at least this share of a lead's uses, and say it this many times as often as others do."""
LEAD_SUPPORT, SHARED_LEAD_SUPPORT = 0.3, 0.65
"""The share of the members who must say a lead. If others say it too, it may be that of a group which has some of
the members, and more must."""
IN_PASSING = 0.3
TOPIC_DEVOTION, TOPIC_ROOMS, TOPIC_OURS = 0.5, 1.5, 0.25
"""Regulars below this devotion, these rooms each and this share of their words' uses are only talking."""
SHARP_WAVES = 3.0
"""With less synchrony, two waves may be two stretches of one conversation."""
USES_AN_ACT, FEW_USES = 10, 300
"""Few others say a word if it has at most so many uses for each of the group's acts, or so many in all."""
FEWEST_PLAIN = 3
"""So many plain words of a script are no accident together."""
FEW_ROOMS, MOST_LINES = 8, 32
MOST_FURTHER_LINKS, MOST_FURTHER_WORDS = 4, 20
LOST_FRINGE, LOST_SIZE = 3, 30
"""A candidate of this size, with this many near misses for each member, has no edge."""


def signatures_of(profile: Profile, rounds_left: int) -> list[Signature]:
    parts = [part for part in parts_of(profile) if _is_worth_following(part)] if len(profile.words) else []
    readings = [
        (part, fewest) for part in parts for fewest in _fewest_acts(part) if fewest > 1 or not _is_subject(part)
    ]
    if not rounds_left:
        last = [_signature(part.sceptical(), fewest, last=True) for part, fewest in readings]
        return last + (_further_scripts(profile) if last else [])
    signatures = [_signature(part, fewest, with_leads=True) for part, fewest in readings]
    signatures += [_signature(part, fewest) for part, fewest in readings if _is_side_flood(part)]
    return signatures + (_widened(parts[0]) if len(parts) == 1 else []) + (_lines(profile) if parts else [])


def key_of(*parts: Array | int) -> int:
    return xxhash.xxh3_64_intdigest(b"".join(np.asarray(part).tobytes() for part in parts))


def _is_worth_following(profile: Profile) -> bool:
    """A candidate can drift to words that everyone says, which are costly to match and prove nothing."""
    blurred = profile.tally.sums.fringe > LOST_FRINGE * profile.size
    lost = blurred and profile.size >= LOST_SIZE and profile.waves < 2
    everywhere = (_anchors(profile) & (is_address(profile.words) | (profile.tally.devotion >= MOST))).any()
    telling = everywhere or profile.information.sum() >= LEAST_INFORMATION
    return bool(telling and not lost and not _is_small_talk(profile))


def _is_small_talk(profile: Profile) -> bool:
    """Whether regulars take up common words, or one word of their room, in their own sentences and in no waves.

    Most seeds of a network with many rooms are such topics, and following them costs more than all else.
    """
    tally = profile.tally
    regulars = tally.sums.at_home >= MOST * profile.size and tally.devotion < TOPIC_DEVOTION
    settled = tally.sums.visits < TOPIC_ROOMS * profile.size
    if not (regulars and settled and profile.shared_words < PHRASE) or is_address(profile.words).any():
        return False
    if max(profile.anchor, profile.exclusive) >= TOPIC_OURS:
        in_one_room = tally.rooms.acts.max() >= MOST * tally.sums.sampled_acts
        one_word = profile.shared_words < min(ALONE, profile.length / 2)
        return bool(in_one_room and one_word and profile.timing < SURE_OF_TIMES)
    return not (profile.recurs and (profile.waves > 2 or profile.synchrony >= SHARP_WAVES))


def _is_side_flood(profile: Profile) -> bool:
    """Whether a few members of a larger group post a text of their own. Its leads would dissolve it in that group."""
    if not (profile.shared_words >= LONG_TEXT and profile.brief and profile.copied):
        return False
    leads = profile.tally.leads
    at = is_in(leads.word, _leads(profile)[0])
    return bool(at.any() and leads.messages[at].sum() <= MINORITY * leads.uses[at].sum())


def _is_subject(profile: Profile) -> bool:
    """Whether many people mention a word or two in passing. Such candidates are the largest, and never campaigns."""
    tally = profile.tally
    in_passing = tally.typical_acts == 1 and tally.devotion < IN_PASSING and profile.own_words < PHRASE
    many = tally.sums.evidence and profile.size >= LOST_SIZE
    return bool(many and in_passing and not is_address(profile.words).any() and not len(_leads(profile)[0]))


def _fewest_acts(profile: Profile) -> list[int]:
    """The acts that make a member: one, several, or either.

    A group that repeats itself can hide among people who mention its words once. It then shows as a second peak.
    """
    tally = profile.tally
    once, twice, more = int(tally.by_acts[1]), int(tally.by_acts[2]), int(tally.by_acts[3:].sum())
    repeating = np.cumsum(tally.by_acts[2:])
    several = max(2, round(LEAST_EFFORT * (2 + int(np.searchsorted(repeating, repeating[-1] / 2)))))
    if twice + more < FEWEST_MEMBERS - 1:
        return [1]
    apart = once + tally.sums.singles > STEEPEST * twice
    if once >= MANY_SINGLES * profile.size:
        return [1, several] if more > twice and (apart or once > 2 * twice) else [1]
    if apart or several > 2 or not twice:
        return [several]
    return [1, several] if more > twice or tally.sums.singles >= MANY_SINGLES * profile.size else [1]


def _without(profile: Profile, share: float, enough: float) -> Profile:
    """Less the words in this share of all messages, if the rest give an act `enough` nats."""
    kept = profile.outside < share
    return profile if kept.all() or profile.information[kept].sum() < enough else profile.with_words(kept)


def _signature(profile: Profile, fewest_acts: int, *, with_leads: bool = False, last: bool = False) -> Signature:
    """With new leads, which may come at other times, the signature asks nothing of time. A later round checks them."""
    tally, messages = profile.tally, profile.index.totals.messages
    leads, lead_rates = _leads(profile) if with_leads else (profile.words[:0], profile.inside[:0])
    keeps_time = profile.timed and profile.timing > SURE_OF_TIMES
    recurs, when = keeps_time and profile.recurs, _times(profile, keeps_time and not len(leads))
    whole, profile = profile, _without(profile, STOP_WORD, 2 * LEAST_INFORMATION)
    if recurs:
        profile = _without(profile, COMMON_WORD, AMPLE_INFORMATION)
    own_words, unseen = profile.own_words, np.zeros(len(leads))
    inside = np.concatenate([profile.inside, lead_rates]) * own_words / (own_words + lead_rates.sum())
    inside = np.minimum(inside, LIKELIEST)[:, None]
    in_talk = RAREST + IN_ROOM_TALK * (1 - np.concatenate([profile.ours, unseen]))
    outside = np.concatenate([profile.outside, unseen])[:, None] + np.stack([np.full_like(in_talk, RAREST), in_talk], 1)
    absent = np.log1p(-inside) - np.log1p(-outside[:, :1])
    weights = np.log(inside / outside) - absent
    base = float(absent.sum())
    if not len(leads):
        base -= RESEMBLANCE * max(0.0, float(inside[:, 0] @ weights[:, 0]) + base - AMPLE_ODDS)
    anchors = _deciding(profile) if fewest_acts == 1 else []
    weights[[at for at in anchors if not last or _is_enough_alone(profile)[at]]] += ANCHOR_BONUS
    words, (least_evidence, least_alone) = np.concatenate([profile.words, leads]), _bars(profile, last=last)
    least_effort = LEAST_EFFORT * tally.sums.acts / profile.size
    return Signature(
        words=words,
        weights=weights,
        rates=when * max(min(max(tally.typical_acts, fewest_acts), MOST_EXPECTED), least_effort),
        leaning=tally.leaning,
        key=key_of(np.sort(words), tally.leaning, tally.acts_by_bin > 0, tally.sums.fingerprint, fewest_acts),
        size=profile.size,
        least_evidence=least_evidence,
        least_alone=least_alone,
        base=base,
        fewest_words=1 if len(anchors) else _fewest_words(profile, with_leads=bool(len(leads))),
        fewest_acts=fewest_acts,
        most_talk=0 if _are_throwaway(profile) else ANY_TALK,
        timed=recurs and not len(leads),
        text=tally.text,
        shares=np.append(profile.shares, tally.leads.uses[tally.leads.word.searchsorted(leads)] / messages),
        leading_share=_leading_share(profile),
        line_words=_line_words(profile) if whole.has_script and not whole.is_a_visit else 0,
        marks=Marks() if recurs and whole.synchrony >= SHARP_WAVES else _marks(whole, profile),
        span=whole.span,
        room=_room(whole),
    )


def _leading_share(profile: Profile) -> float:
    """If nearly all acts hold a word that few others say, only the messages with such a word need be read."""
    share = max(USES_AN_ACT * profile.tally.sums.acts, FEW_USES) / profile.index.totals.messages
    return share if (1 - profile.inside[profile.shares <= share]).prod() <= 1 - NEARLY_ALL else 1.0


def _fewest_words(profile: Profile, *, with_leads: bool) -> int:
    """An act holds most of a fixed script. Another crew's may share the rest, in a language that nobody else speaks."""
    fixed = 0 if with_leads else np.count_nonzero(profile.inside >= LIKELIEST)
    some = 1 if profile.own_words < PHRASE else 2 if profile.own_words < SENTENCE else 3
    return max(some, math.ceil(SAME_SCRIPT * fixed))


def _marks(profile: Profile, matched: Profile) -> Marks:
    """For a group that has no sharp waves to mark it. Only the words of `matched` are looked for.

    A fixed phrase may have just two that are not stop words. One bare word is a mark only in a flood. Where there is a
    script, an act needs half of it even with a name, which may be an everyday word of a language that we do not know.
    """
    is_phrase = bool(np.count_nonzero(profile.inside >= LIKELIEST) >= FEWEST_PLAIN)
    stop_words = round(min(float(matched.inside[matched.outside >= STOP_WORD].sum()), SENTENCE))
    floods = profile.own_words >= PHRASE or profile.brief or profile.size >= LOST_SIZE
    in_sentence = FEWEST_PLAIN - is_phrase + stop_words
    if not profile.has_script:
        return Marks(in_sentence, in_sentence, 1)
    script = max(matched.own_words, int(np.count_nonzero(matched.inside > 0.5)))
    half = min(math.ceil(script / 2), FEWEST_PLAIN)
    return Marks(in_sentence, half if floods else in_sentence, half)


def _line_words(profile: Profile) -> int:
    """Most of a text's fixed words, however the rest is spelled. 0 for a blend of texts that have a word in common."""
    fixed = int(np.count_nonzero(profile.inside >= MOST))
    is_one_text = 2 * fixed >= profile.own_words and (fixed > 1 or profile.own_words < ALONE)
    return math.ceil(SAME_SCRIPT * fixed) if is_one_text else 0


def _room(profile: Profile) -> int:
    """The least id among the busiest rooms, so that the lines of a raid on several rooms agree."""
    rooms = profile.tally.rooms
    busiest = rooms.room[3 * rooms.acts >= rooms.acts.max()]
    return int(busiest.min()) if len(busiest) <= FEW_ROOMS and FEW_ROOMS * rooms.acts.max() >= rooms.acts.sum() else 0


def _bars(profile: Profile, *, last: bool) -> tuple[float, float]:
    """The nats that a member needs, with several acts and with one.

    With words that ordinary talk has too, the last round asks for more than chance would give any one of all the users.
    """
    anyone = math.log(profile.index.totals.users)
    likely = anyone - math.log(profile.size)
    if not last:
        return likely / 2, likely
    if not profile.rare.all():
        return anyone, anyone
    return likely / 2, likely if profile.own_words >= ALONE else anyone


def _anchors(profile: Profile) -> Array:
    return np.asarray((profile.inside >= ANCHOR_INSIDE) & (profile.ours >= ANCHOR_OURS))


def _deciding(profile: Profile) -> list[int]:
    """The best anchor, if it stands alone, or if it is the group's own and the other words vary."""
    best = int(np.argmax(profile.inside * profile.ours))
    varied = profile.shared_words < max(PHRASE, ALIKE * profile.own_words)
    enough = profile.shared_words < ALONE or (varied and profile.ours[best] >= MOST)
    return [best] if enough and _anchors(profile)[best] else []


def _are_throwaway(profile: Profile) -> bool:
    return profile.tally.sums.silent >= THROWAWAY * profile.size


def _is_enough_alone(profile: Profile) -> Array:
    """Whether saying each word once can make a member: a link, or a name that accounts come only to say."""
    links = is_address(profile.words) & ~is_everyday(profile.words)
    return np.asarray(links | (profile.rare & (profile.comes_to_say_it or _are_throwaway(profile))))


def _widened(profile: Profile) -> list[Signature]:
    """Everyone who says an anchor of this script. They may be the rest of its campaign, with other lines or roles."""
    if profile.shared_words < PHRASE or profile.size < FEWEST_SAYERS:
        return []
    names = _anchors(profile) & ~is_everyday(profile.words)
    return [
        _everybody_with(profile.words[at : at + 1], round(profile.size / profile.ours[at]), profile)
        for at in np.flatnonzero(names & (profile.ours < NEARLY_ALL))[:MOST_ANCHORS]
    ]


def _lines(profile: Profile) -> list[Signature]:
    """Everyone who posts one of its lines, which are known by words that come just as often as each other.

    A line would otherwise be lost where only some members have it, or where a burst blends it with other lines.
    """
    said, is_burst = profile.tally.words, _is_burst_of_lines(profile)
    at = said.word.searchsorted(np.sort(np.append(profile.uneven, profile.words) if is_burst else profile.uneven))
    if not is_burst:
        at = at[said.messages[at] >= MINORITY * profile.tally.sums.sampled_acts]
    lines = [at[said.messages[at] == times] for times in distinct(said.messages[at])[::-1][:MOST_LINES]]
    scale = profile.size / profile.tally.sums.sampled_members
    return [
        _everybody_with(said.word[line], round(scale * said.members[line[0]]), profile)
        for line in lines
        if len(line) >= FEWEST_PLAIN or (is_burst and (len(line) > 1 or not is_plain(said.word[line]).all()))
    ]


def _further_scripts(profile: Profile) -> list[Signature]:
    """Everyone who posts a link, or a few of the words, that are the members' own but are not in most of their acts.

    The last signature would drop those messages for not resembling the rest, however many there are.
    """
    leads, sums = profile.tally.leads, profile.tally.sums
    scale, usual = profile.size / sums.sampled_members, profile.words[profile.inside > 0.5]
    is_ours = (leads.members * scale >= FEWEST_MEMBERS) & (leads.messages * scale >= ALIKE * leads.uses)
    at = np.flatnonzero(is_ours & (leads.members >= FEWEST_SAYERS) & ~is_in(leads.word, usual))
    at = at[np.argsort(-leads.messages[at], kind="stable")]
    links = at[is_address(leads.word[at]) & ~is_everyday(leads.word[at])][:MOST_FURTHER_LINKS]
    is_script = np.count_nonzero(profile.inside > 0.5) >= FEWEST_PLAIN
    words = at[~is_in(leads.word[at], usual if is_script else profile.words)][:MOST_FURTHER_WORDS]

    def everybody_with(some: Array, fewest: int) -> Signature:
        signature = _everybody_with(leads.word[some], round(scale * leads.members[some].max()), profile, leads)
        return signature._replace(key=key_of(signature.key, fewest), fewest_words=fewest, is_further=True)

    scripts = [everybody_with(np.sort(words), FEWEST_PLAIN)] if len(words) >= FEWEST_PLAIN else []
    return scripts + [everybody_with(link, 1) for link in links[:, None]]


def _is_burst_of_lines(profile: Profile) -> bool:
    """Whether accounts that say little else post little but its words, in one stretch of under half the range."""
    (first, last), sums = profile.span, profile.tally.sums
    is_one_stretch = 2 * (last - first) < len(profile.index.bins) and not profile.recurs
    return is_one_stretch and sums.reticent >= MOST * sums.members and profile.own_words >= MOST * profile.length


def _everybody_with(words: Array, size: int, profile: Profile, among: Words | None = None) -> Signature:
    """Matches any message that has most of these words, which are of the profile's acts unless `among` others."""
    bins, said = profile.index.bins, among or profile.tally.words
    return Signature(
        words=words,
        weights=np.full((len(words), 2), LONGEST_ODDS),
        rates=bins.shares,
        leaning=no_leaning(len(bins)),
        key=key_of(words),
        size=size,
        least_evidence=0.0,
        fewest_words=math.ceil(SAME_SCRIPT * len(words)),
        shares=said.uses[said.word.searchsorted(words)] / profile.index.totals.messages,
    )


def _times(profile: Profile, own: bool) -> Array:
    """Each bin's share of the acts. A group's `own` times leave some for the next bins and for any time at all."""
    acts, anyones = profile.tally.acts_by_bin, profile.index.bins.shares
    if not own:
        return anyones
    return np.asarray(OWN_TIMES * np.convolve(acts / acts.sum(), [0.1, 0.8, 0.1])[1:-1] + (1 - OWN_TIMES) * anyones)


def _leads(profile: Profile) -> tuple[Array, Array]:
    """Screened words that many members say outside their acts, and few others say at all; and their rates."""
    leads, sums = profile.tally.leads, profile.tally.sums
    least = np.clip(LEAD_LIFT * sums.messages / profile.index.totals.messages, LEAD_OURS, ALIKE)
    ours = leads.messages * sums.members / sums.sampled_members / leads.uses
    support = np.where((ours >= ALIKE) | (profile.own_words < ALONE), LEAD_SUPPORT, SHARED_LEAD_SUPPORT)
    at = np.flatnonzero((ours >= least) & (leads.members >= np.maximum(FEWEST_SAYERS, support * sums.sampled_members)))
    at = at[~is_in(leads.word[at], profile.words)][:MOST_WORDS]
    return leads.word[at], leads.messages[at] / sums.sampled_acts
