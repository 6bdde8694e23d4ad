"""The long pass. Every seat runs it on its own people's summaries, and the groups do not depend on the split."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.confirm.profile import ALONE, FEWEST_MEMBERS
from shoal.detector.findings import Findings, Group, Rejected
from shoal.detector.long.acts import LongActs
from shoal.detector.long.describe import Portrait, Reader, described
from shoal.detector.long.features import LONG_NAMES, features_of, figures_of, is_beyond_chance, scores
from shoal.detector.long.grow import Grower
from shoal.detector.long.history import LongHistory
from shoal.detector.long.joining import following, same_people, same_site, wholes
from shoal.detector.long.judge import LongJudge, long_judge
from shoal.detector.long.members import actors_of
from shoal.detector.long.parting import parted
from shoal.detector.long.propose import seeds
from shoal.detector.long.quoting import without_quoters
from shoal.detector.long.screen import screened
from shoal.detector.long.summary import HourSummary
from shoal.detector.long.sums import KeptSums, summed
from shoal.detector.long.survey import LongSurvey
from shoal.detector.timing.shape import shown_pattern

PLAUSIBLE = 0.02
"""A less likely candidate is not looked at again, nor shown as rejected."""
MOST_PLAUSIBLE, PARTINGS = 2048, 4
MOST_REJECTED = 10
_OUTSIDERS = LONG_NAMES.index("outsiders")


class LongFound(NamedTuple):
    """`findings` are None except on the root. `members` are this seat's, and `kept` is for its next pass."""

    findings: Findings | None
    members: set[str]
    kept: KeptSums


class LongCandidates(NamedTuple):
    """What the judge is shown."""

    survey: LongSurvey
    grower: Grower
    fit: float
    kept: KeptSums


class LongVerdicts(NamedTuple):
    """The acts of the members of campaigns, and of the cores of near misses. The rest has an item for each of those."""

    acts: LongActs
    is_campaign: Array
    probability: Array
    features: Array


def long_pass(
    summaries: Iterable[HourSummary], start: int, end: int, team: Team, read: Reader, kept: KeptSums | None = None
) -> LongFound:
    """A collective operation. All of one person's summaries must be on one seat, under one name."""
    found = candidates(summaries, team, kept)
    with team.phase("judge", "counts"):
        found = _cleared(found, read)
        ruling = ruled(found, long_judge())
        final = LongSurvey.of(ruling.acts.changed(is_core=ruling.acts.ones), found.grower)
    with team.phase("describe", "evidence"):
        shown = described(ruling.acts, ruling.is_campaign, found.grower, start, end, read)
    users = ruling.acts.user[ruling.is_campaign[ruling.acts.rows.candidate]]
    members = {ruling.acts.history.names[user] for user in users.tolist()}
    return LongFound(None if shown is None else _findings(ruling, final, shown, found.fit), members, found.kept)


def candidates(summaries: Iterable[HourSummary], team: Team, kept: KeptSums | None = None) -> LongCandidates:
    with team.phase("history", "counts"):
        history = LongHistory.of(summaries, team)
    with team.phase("sums", "counts"):
        owned, kept = summed(history, team, kept)
    with team.phase("screen", "counts"):
        grower = Grower(owned, screened(history, owned, team), team)
    with team.phase("tucker", "factors"):
        acts, fit = seeds(history, grower.watched, team)
    with team.phase("confirm", "counts"):
        return LongCandidates(LongSurvey.of(grower.grown(acts), grower), grower, fit, kept)


def _cleared(found: LongCandidates, read: Reader) -> LongCandidates:
    """Without those who only quote a script, among whom the judge might take its senders for a crowd."""
    acts, grower = without_quoters(found.survey, _likely(found.survey, long_judge()) >= PLAUSIBLE, found.grower, read)
    if grower.team.agree(len(acts.ones) == len(found.survey.acts.ones), all):
        return found
    return found._replace(survey=LongSurvey.of(acts, grower), grower=grower)


def ruled(found: LongCandidates, judge: LongJudge) -> LongVerdicts:
    """Makes one group of each campaign, and settles its members."""
    grower, team, threshold = found.grower, found.grower.team, judge.groups.threshold
    acts, probability = _crews(found, judge)
    versions = same_people(acts, team)
    probability[_lesser_versions(versions, probability) & (probability < threshold)] = 0
    acts, probability = _joined(acts, probability, versions, probability >= threshold)
    is_campaign = probability >= threshold
    is_shown = is_campaign | _likeliest(probability, ~is_campaign & (probability >= PLAUSIBLE), MOST_REJECTED)
    acts, probability, is_campaign = acts.only(is_shown), probability[is_shown], is_campaign[is_shown]
    cores = acts.core.take(is_campaign[acts.core.rows.candidate])
    one, other = map(np.append, same_site(cores, grower.own_keys(cores), team), following(cores, team))
    acts, probability = _joined(acts, probability, (one, other), is_campaign)
    return _with_members(LongSurvey.of(acts, grower), probability, judge, team)


def _crews(found: LongCandidates, judge: LongJudge) -> tuple[LongActs, Array]:
    """The plausible candidates and their probabilities, with a campaign's versions joined and blends parted."""
    grower, team, probability = found.grower, found.grower.team, _likely(found.survey, judge)
    is_plausible = _likeliest(probability, probability >= PLAUSIBLE, MOST_PLAUSIBLE)
    team.skipped["candidates"] += int(np.count_nonzero((probability >= PLAUSIBLE) & ~is_plausible))
    acts, probability = found.survey.acts.only(is_plausible), probability[is_plausible]
    acts, probability = _joined(acts, probability, same_people(acts, team), probability >= judge.groups.threshold)
    for _ in range(PARTINGS):
        acts, halved = parted(acts, grower.own_keys(acts.core), team)
        if not len(halved):
            break
        probability = np.pad(probability, (0, len(halved)))
        probability[halved] = 0  # each half is judged by itself
    return acts, np.maximum(probability, _likely(LongSurvey.of(acts, grower), judge))


def _likely(survey: LongSurvey, judge: LongJudge) -> Array:
    features, probability = features_of(survey), np.zeros(survey.acts.count)
    is_enough = (survey.sums["all_people"] >= FEWEST_MEMBERS) & is_beyond_chance(features) & ~_has_one_word(survey)
    probability[is_enough] = judge.probabilities(features[is_enough])
    return probability


def _has_one_word(survey: LongSurvey) -> Array:
    """Whether most of each candidate's acts share nothing but one plain word, which makes nobody a member."""
    return np.asarray((2 * survey.sums["plain"] > survey.sums["acts"]) & (survey.over_keys(survey.own.uses) < ALONE))


def _likeliest(probability: Array, among: Array, most: int) -> Array:
    return np.asarray(among & (np.argsort(np.argsort(-probability * among, kind="stable")) < most))


def _lesser_versions(versions: tuple[Array, Array], probability: Array) -> Array:
    """Whether a likelier candidate has much the same people as each."""
    rank = np.argsort(np.argsort(-probability, kind="stable"))
    return np.bincount(versions[0], rank[versions[1]] < rank[versions[0]], len(rank)) > 0


def _joined(acts: LongActs, probability: Array, pairs: tuple[Array, Array], may_join: Array) -> tuple[LongActs, Array]:
    """A whole is as likely as its likeliest part."""
    whole, count = wholes(pairs, may_join)
    likeliest = np.zeros(count)
    np.maximum.at(likeliest, whole, probability)
    return acts.moved(whole[acts.rows.candidate], count), likeliest


def _with_members(survey: LongSurvey, probability: Array, judge: LongJudge, team: Team) -> LongVerdicts:
    acts, features, is_campaign = survey.acts, features_of(survey), probability >= judge.groups.threshold
    is_member = judge.is_member(actors_of(survey, features))[np.cumsum(acts.new_actor) - 1]
    acts = acts.take(np.where(is_campaign[acts.rows.candidate], is_member & acts.is_full, acts.rows.is_core))
    kept = team.sum(acts.totals([acts.new_actor]))[0] >= FEWEST_MEMBERS
    return LongVerdicts(acts.only(kept), is_campaign[kept], probability[kept], features[kept])


def _findings(ruling: LongVerdicts, final: LongSurvey, shown: list[Portrait], fit: float) -> Findings:
    """A group's reasons are from the `final` survey, which has only its members. A near miss has those that it had."""
    groups, rejected, of_members, figures = [], [], features_of(final), figures_of(final)
    figures[:, _OUTSIDERS] = ruling.features[:, _OUTSIDERS]
    for at, (one, is_campaign, probability, features) in enumerate(zip(shown, *ruling[1:], strict=True)):
        value = dict(zip(LONG_NAMES, features.tolist(), strict=True))
        shared: dict[str, Any] = {
            "keywords": one.keywords,
            "rooms": one.rooms,
            "probability": round(float(probability), 3),
            "reasons": long_judge().reasons(
                of_members[at] if is_campaign else features, figures[at], reported=is_campaign
            ),
        }
        if is_campaign:
            score = float(scores(features))
            shared |= {"timeline": one.timeline, "messages": sum(one.timeline.counts)}
            shared |= {"run_on_links": list(one.run_on_links)} if one.run_on_links else {}
            groups.append(Group(members=one.members, score=score, pattern=_pattern(one, value["hours"]), **shared))
        else:
            rejected.append(Rejected(size=int(value["members"]), **shared))
    groups.sort(key=lambda group: (-group.score, group.members))
    return Findings(groups, fit, sorted(rejected, key=lambda one: -one.probability))


def _pattern(shown: Portrait, hours: float) -> str:
    """What lasts for hours is no flood, however little of the range that is."""
    if hours <= 2:
        return "flood"
    return "lockstep" if shown_pattern("steady", shown.timeline, len(shown.members)) == "lockstep" else "steady"
