from unittest.mock import AsyncMock

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.identity.names import former_holder
from shoal.refresh.archive import tracking
from shoal.refresh.archive.continuity import Continuity, NameNote
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.passing import Passing
from shoal.refresh.result import Coverage, Result, Track
from shoal.windows.settings import Settings


def people(first, stop):
    return [f"u{number:05}" for number in range(first, stop)]


class Shift:
    """Publishes results as successive leads would: each knows only what the last one stored."""

    def __init__(self, **settings):
        self.settings, self.stored, self.version = Settings(lanes=1, **settings), b"{}", 0

    def publish(self, period, *rosters, words="a b", **more):
        """The id and track of each roster. Every group's own id is the same for the same members."""
        self.version += 1
        end = period * self.settings.every_s
        groups = [Group(id=f"g-{r[0]}{len(r)}", members=r, keywords=words.split(), rooms=[], score=1) for r in rosters]
        result = Result(
            version=self.version,
            start=end - self.settings.horizon_s,
            end=end,
            read_through=end,
            messages=1,
            users=1,
            fit=0,
            groups=groups,
            coverage=Coverage([], []),
            **more,
        )
        self.stored = msgspec.json.encode(self.memory.after(result, self.settings))
        assert len({group.id for group in groups}) == len(groups)
        return [(group.id, result.tracking[group.id]) for group in groups]

    @property
    def memory(self):
        return msgspec.json.decode(self.stored, type=Memory)


def test_a_group_that_grows_keeps_its_id_in_look_alike_words():
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 6), words="bonus coins promo")
    assert shift.publish(2, people(0, 20), words="b0nus c0ins pr0mo")[0][0] == id


def test_a_group_is_new_then_continues_then_returns():
    shift = Shift()
    [(id, track)] = shift.publish(1, people(0, 10))
    assert track == Track("new", 900, None, [], [])
    assert shift.publish(2, people(2, 11), words="c d") == [
        (id, Track("continuing", 900, 1, ["u00010"], people(0, 2), left_at=900))
    ]
    shift.publish(3)
    assert shift.publish(4, people(2, 11)) == [(id, Track("returning", 900, 2, [], []))]


def test_a_group_that_slowly_replaces_every_member_keeps_its_id_in_bounded_space():
    shift = Shift()
    assert len({shift.publish(period, people(period, period + 10))[0][0] for period in range(1, 200)}) == 1
    assert len(shift.memory.groups[0].members) == 9 + tracking.MOST_APPEARANCES


def test_a_reissue_is_compared_with_the_range_before_it_and_does_not_disturb_the_next():
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 10))
    shift.publish(2, people(0, 11))
    shift.publish(3, people(0, 12))
    assert shift.publish(2, people(1, 11)) == [(id, Track("continuing", 900, 1, ["u00010"], ["u00000"], left_at=900))]
    assert shift.publish(1, people(0, 9)) == [(id, Track("new", 900, None, [], []))]
    assert shift.publish(4, people(0, 12)) == [(id, Track("continuing", 900, 3, [], []))]


def test_a_reissue_that_finds_a_group_earlier_gives_it_the_same_id():
    shift = Shift()
    shift.publish(1)
    [(id, _)] = shift.publish(2, people(0, 10))
    assert shift.publish(1, people(1, 10)) == [(id, Track("new", 900, None, [], []))]
    assert shift.publish(3, people(0, 10))[0][1].first_seen == 900


def test_the_larger_part_of_a_split_keeps_the_id_and_merged_groups_get_theirs_back():
    shift = Shift()
    [(whole, _)] = shift.publish(1, people(0, 100))
    (small, track), (large, _) = shift.publish(2, people(60, 100), people(0, 60))
    assert (large, track.status) == (whole, "new")
    assert shift.publish(3, people(0, 100))[0][0] == whole
    assert [id for id, _ in shift.publish(4, people(0, 60), people(60, 100))] == [whole, small]


@pytest.mark.parametrize(
    ("roster", "words", "same"),
    [
        (people(100, 112), "a b", False),  # strangers with the same words
        (people(8, 20), "a b", False),  # a third in common
        (people(0, 200), "x y", False),  # swallowed by another campaign
        (people(0, 200), "a b", True),  # the campaign has grown
        (people(0, 3), "a b", True),  # only a few were found
    ],
)
def test_what_counts_as_the_same_group(roster, words, same):
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 12))
    assert (shift.publish(2, roster, words=words)[0][0] == id) is same


@pytest.mark.parametrize(("second", "together"), [(12, 1), (40, 1), (8, 5)])
def test_a_crew_that_was_once_reported_with_another_does_not_take_its_id(second, together):
    shift, ours, theirs = Shift(), people(0, 12), people(12, 12 + second)
    [(id, _)] = shift.publish(1, ours)
    for period in range(2, 2 + together):
        assert shift.publish(period, ours + theirs)[0][0] == id
    [(other, track)] = shift.publish(10, theirs)
    assert other != id and track.status == "new"
    assert [each for each, _ in shift.publish(11, theirs, ours)] == [other, id]


def test_a_crew_that_was_ruled_on_with_another_keeps_the_id():
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 12))
    shift.publish(2, people(0, 24))
    shift.stored = msgspec.json.encode(shift.memory.with_groups([tracking.Known(id, 900, ruled_at=1800)]))
    shift.publish(3, people(0, 24))
    assert shift.publish(4, people(12, 24))[0][0] == id


def test_a_campaign_that_replaces_half_of_its_accounts_in_each_range_keeps_its_id():
    shift = Shift()
    assert len({shift.publish(period, people(6 * period, 6 * period + 12))[0][0] for period in range(1, 6)}) == 1


def test_a_new_group_never_takes_the_id_of_one_that_has_drifted_from_the_same_members():
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 10))
    for period in (2, 3, 4):
        shift.publish(period, people(4 * period - 4, 4 * period + 6))
    (other, track), (same, _) = shift.publish(5, people(0, 10), people(12, 22))
    assert (same, track.status) == (id, "new") and other != id


def test_overlapping_ranges_continue_a_group():
    shift = Shift(every_s=150)
    shift.publish(10, people(0, 10))
    assert shift.publish(14, people(0, 10))[0][1].status == "continuing"
    assert shift.publish(21, people(0, 10))[0][1].status == "returning"


def test_memory_is_bounded_but_never_forgets_the_newest_range(monkeypatch):
    monkeypatch.setattr(tracking, "MOST_NAMES", 25)
    shift = Shift(retain_s=900)
    for period in range(1, 6):
        shift.publish(period, people(10 * period, 10 * period + 10))
    shift.publish(6, people(1000, 1100))
    assert [known.last_seen // 900 for known in shift.memory.groups] == [6, 5, 4]
    shift.publish(13)
    assert [known.last_seen // 900 for known in shift.memory.groups] == [6]


def test_a_version_that_was_skipped_gives_its_groups_back_their_ids_and_their_past():
    shift = Shift()
    [(drifter, _)] = shift.publish(1, people(0, 10))
    first = replace(shift.memory, unread=[2, 3])
    _, (born, _), (resting, _) = shift.publish(2, people(4, 14), people(100, 110), people(200, 210))
    second = shift.memory
    shift.publish(3, people(8, 18), people(100, 110))
    third, shift.stored = shift.memory, msgspec.json.encode(first)
    stop_gaps = [id for id, _ in shift.publish(4, people(9, 19), people(101, 111), people(300, 310))]
    assert not {drifter, born} & {*stop_gaps}
    assert shift.memory.unread == [2, 3]

    joined, restored = shift.memory.joined_by(third, 3)
    joined, more = joined.joined_by(second, 2)
    assert (restored, more) == ({stop_gaps[0]: drifter, stop_gaps[1]: born}, {})
    assert (joined.unread, len(joined.groups)) == ([], 4)
    shift.stored = msgspec.json.encode(joined)
    assert shift.publish(5, people(9, 19), people(101, 111), people(200, 210), people(300, 310)) == [
        (drifter, Track("continuing", 900, 4, [], [])),
        (born, Track("continuing", 1800, 4, [], [])),
        (resting, Track("returning", 1800, 2, [], [])),
        (stop_gaps[2], Track("continuing", 3600, 4, [], [])),
    ]


def test_an_older_skipped_version_that_returns_first_does_not_hide_a_newer_one():
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 10))
    first = shift.memory
    shift.publish(2, people(4, 14))
    second, shift.stored = shift.memory, msgspec.json.encode(Memory(unread=[1, 2]))
    shift.publish(3, people(8, 18))
    shift.stored = msgspec.json.encode(shift.memory.joined_by(first, 1)[0].joined_by(second, 2)[0])
    assert shift.publish(4, people(8, 18)) == [(id, Track("continuing", 900, 3, [], []))]


def formerly(names, until):
    return [former_holder(name, until) for name in names]


@pytest.mark.parametrize("freed_at", [900, 901.1234567, 1799])
def test_a_group_is_followed_through_renames_and_not_taken_for_those_who_take_its_names(freed_at):
    shift, names = Shift(), people(0, 10)
    [(id, _)] = shift.publish(1, names)
    taken = dict.fromkeys(names, freed_at)
    renamed, (other, strangers) = shift.publish(2, formerly(names, freed_at), names, held_since=taken)
    assert renamed == (id, Track("continuing", 900, 1, [], []))
    assert other != id and strangers.status == "new"
    assert [each for each, _ in shift.publish(3, names, held_since=taken)] == [other]
    assert [each for each, _ in shift.publish(1, names)] == [id]


def test_a_skipped_version_gives_its_id_to_its_renamed_members_and_not_to_those_who_took_their_names():
    shift, names = Shift(), people(0, 10)
    [(id, _)] = shift.publish(1, names)
    first, shift.stored = shift.memory, msgspec.json.encode(Memory(unread=[1]))
    (renamed, _), (strangers, _) = shift.publish(
        2, formerly(names, 1000), [*names, "one more"], held_since=dict.fromkeys(names, 1000)
    )
    assert len({id, renamed, strangers}) == 3
    assert shift.memory.joined_by(first, 1)[1] == {renamed: id}


def test_a_name_that_changes_hands_within_a_group_has_left_and_joined():
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 10))
    [(same, track)] = shift.publish(2, people(0, 10), held_since={"u00003": 1000})
    assert (same, track.joined, track.left) == (id, ["u00003"], formerly(["u00003"], 1000))


def test_a_later_holder_who_has_renamed_too_is_not_the_first():
    shift, second = Shift(), formerly(people(0, 10), 1500)
    [(id, _)] = shift.publish(1, people(0, 10))
    assert shift.publish(2, second, held_since=dict.fromkeys(second, 1000))[0][0] != id


@pytest.mark.parametrize(
    ("ruled_end", "ids_from", "is_joined"), [(1700, 1, True), (1800, 1, True), (2000, 1, False), (1700, 2, False)]
)
def test_a_group_that_was_ruled_on_in_a_query_while_a_version_named_it_is_joined_to_that(
    ruled_end, ids_from, is_joined
):
    shift = Shift()
    shift.publish(1, people(100, 110))
    _, (id, _) = shift.publish(2, people(100, 110), people(0, 11))
    group = Group(members=people(0, 10), keywords=["a", "b"], rooms=[], score=1)
    ruled = tracking.Known("g-ruled", ruled_end).seen(group, tracking.Appearance(ruled_end, 0))
    ruled = replace(ruled, ids_from=ids_from)
    assert tracking.published_meanwhile([ruled], shift.memory.groups, 0) == ({"g-ruled": id} if is_joined else {})


async def test_a_skipped_version_is_merged_back_however_many_were_skipped_after_it():
    async def nothing(*_):
        return []

    async def memory_in(version):
        return stored.get(version)

    async def held(versions):
        return [each for each in reversed(versions) if each in stored]

    shift, stored = Shift(), {}
    [(id, _)] = shift.publish(1, people(0, 10))
    first = shift.memory
    archive = AsyncMock(erasing=None, held=held, freeings=AsyncMock(return_value={}))
    archive.ruled.read, passing = nothing, Passing(None, archive, None)
    passing.memory_in = memory_in
    shift.stored, shift.version = msgspec.json.encode(await passing.memory(Head(version=20), None)), 20
    assert shift.publish(21, people(0, 10), words="c d")[0][0] == id and shift.memory.unread
    stored |= {1: replace(first, groups=[replace(first.groups[0], id="g-first")]), 21: shift.memory}
    assert [each.id for each in (await passing.memory(Head(version=21), None)).groups] == ["g-first"]


def test_a_former_holder_is_not_whoever_has_the_name_once_its_aliases_have_expired():
    shift, names = Shift(), people(0, 10)
    [(id, _)] = shift.publish(2, formerly(names, 1000))
    assert shift.publish(5, names)[0][0] != id


def test_a_former_holder_who_takes_the_name_back_is_the_same_member():
    shift, names = Shift(), people(0, 10)
    [(id, _)] = shift.publish(2, formerly(names, 1000))
    assert shift.publish(3, names, held_since=dict.fromkeys(names, 0)) == [(id, Track("continuing", 1800, 1, [], []))]


def test_renamed_members_are_the_same_when_their_aliases_expire():
    shift, old, new = Shift(), formerly(people(0, 10), 500), people(100, 110)
    [(id, _)] = shift.publish(1, old, other_names={one: [other] for one, other in zip(old, new, strict=True)})
    assert shift.publish(2, new) == [(id, Track("continuing", 900, 1, [], []))]


@pytest.mark.parametrize("order", ["abcde", "edcba", "abdec"])
def test_so_are_those_who_went_through_many_names(order):
    shift, old = Shift(), formerly(people(0, 10), 500)
    ids = {one: [f"{letter.upper()}{at}" for letter in order] for at, one in enumerate(old)}
    names = {one: sorted(map(str.lower, own)) for one, own in ids.items()}
    [(id, _)] = shift.publish(1, old, other_names=names, sent_as=ids)
    assert shift.publish(2, [own[-1].lower() for own in ids.values()]) == [(id, Track("continuing", 900, 1, [], []))]


def test_a_group_of_later_holders_is_not_found_again_among_the_earlier_ones():
    shift, names = Shift(), people(0, 10)
    [(id, _)] = shift.publish(3, names, held_since=dict.fromkeys(names, 1000))
    assert shift.publish(2, names, held_since=dict.fromkeys(names, 1000))[0][0] == id
    assert shift.publish(1, names)[0][0] != id


def test_an_id_that_passed_to_strangers_comes_back_once_the_renames_are_known():
    shift, names = Shift(), people(0, 10)
    [(id, _)] = shift.publish(1, names)
    assert shift.publish(2, names, words="c d")[0][0] == id
    (theirs, _), (ours, _) = shift.publish(3, names, formerly(names, 1000), held_since=dict.fromkeys(names, 1000))
    assert theirs != id == ours
    assert shift.publish(2, names, held_since=dict.fromkeys(names, 1000))[0][0] == theirs


@pytest.mark.parametrize("step", [1, 8], ids=["word by word", "at once"])
def test_a_reissue_for_late_renames_has_the_id_of_a_group_that_has_changed_since(step):
    shift, names, grown = Shift(), people(0, 10), people(5, 25)
    renamed = {"held_since": dict.fromkeys(names, 1000)}
    first, *later = (" ".join("abcdefghjkmnpqru"[at : at + 8]) for at in range(0, 9, step))
    for period in 1, 2:
        shift.publish(period, names, words=first)
    [(theirs, _)] = shift.publish(3, grown, words=first, **renamed)
    for period, words in enumerate(later, 4):
        shift.publish(period, grown, words=words, **renamed)
    assert shift.publish(2, names, words=first, **renamed)[0][0] == theirs


def test_each_member_of_a_lasting_group_is_looked_up_as_often_in_its_last_range_as_in_its_second(monkeypatch):
    shift, bots, looked_up = Shift(), people(0, 50), []
    name_now = Continuity.name_now
    monkeypatch.setattr(Continuity, "name_now", lambda *given: looked_up.append(shift.version) or name_now(*given))
    for period in range(1, tracking.MOST_APPEARANCES + 3):
        shift.publish(period, bots, other_names={bot: [f"once-{bot}"] for bot in bots})
    assert 0 < looked_up.count(shift.version) == looked_up.count(2)


@given(st.data())
def test_members_are_called_as_if_each_appearance_were_looked_up_alone(data):
    times = st.integers(0, 12).map(lambda step: step * 450)
    plain = st.sampled_from("abc")
    names = plain | st.builds(former_holder, plain, times.filter(bool))
    known = tracking.Known("g", 900)
    for end in data.draw(st.lists(st.integers(1, 6), unique=True, min_size=1)):
        group = Group(id="g", members=sorted(data.draw(st.sets(names))), keywords=[], rooms=[], score=1)
        notes = data.draw(st.dictionaries(names, st.builds(NameNote, times, st.tuples(plain))))
        known = known.seen(group, tracking.Appearance(end * 900, end), notes)
    now = Group(id="g", members=sorted(data.draw(st.sets(names))), keywords=[], rooms=[], score=1)
    people = Continuity([now], data.draw(st.dictionaries(names, times)), data.draw(times))
    doubtful, called = {*people.doubtful(known.members), *known.notes}, known.as_called(people)
    for each in known.appearances:
        assert called.roster(each) == {
            people.name_now(name, each.end, known.notes.get(name, NameNote())) if name in doubtful else name
            for name in known.roster(each)
        }
