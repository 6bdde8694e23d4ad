"""A segment finds every object that has a term, and hardly any other."""

import random

import numpy as np
import pytest

from benchmarks.segments import PERSON, Month
from shoal.native import blobs
from shoal.records.hosts import hosts_in
from shoal.records.keywords import keyword_hash, runs_in, tokens_of
from shoal.records.link_readings import other_links, other_runs
from shoal.records.phrases import letter_pairs
from shoal.records.record import Message, Stamp, encode, fold, stable_hash, stable_hashes
from shoal.records.sightings import sighted
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.seal.contents import stored
from shoal.windows.seal.seals import LatePart, Seal
from shoal.windows.segments.indexing import merged_sections
from shoal.windows.segments.planning import MOST_RECORDS, segments_of
from shoal.windows.segments.postings import MOST_OBJECTS, postings_of, sections_with
from shoal.windows.segments.terms import Terms, keys_of, terms_in
from shoal.windows.settings import Window
from tests.native.scanning import some_chat


def sealed(messages, *others, as_columns=True):
    records = [sighted(each, [("r", 1.0)]) if as_columns else encode(each) for each in messages]
    return stored(Window(0, 0), blobs.ordered(b"".join([*records, *map(encode, others)])))


def found_in(sections, terms):
    wanted = terms.fingerprints()
    return postings_of(wanted, [sections[number] for number in sections_with(wanted, len(sections) - 1)])


@pytest.mark.parametrize("as_columns", [False, True])
def test_an_object_has_every_term_of_its_messages(as_columns):
    rng = random.Random(1)
    messages = [
        Message(f"u{n % 50}", str(n), 1.0, f"#{n % 9}", some_chat(rng), rng.choice(("", "Ann", "STRAßE", f"N{n}")))
        for n in range(4000)
    ]

    def expected(words):
        tokens = np.array([token for word in words for token in tokens_of(word)], np.uint64)
        hosts = {host for word in words for host in hosts_in(word)}
        assert len(hosts) > 300
        return Terms(
            {"stamped", *(each.user for each in messages)},
            {fold(each.nick) for each in messages if each.nick},
            {each.room for each in messages},
            [*tokens, *letter_pairs(tokens)[0]],
            [tokens_of(host)[0] for host in hosts],
            keys=keys_of(stable_hashes(each.id for each in messages), stable_hashes(each.room for each in messages)),
        ).fingerprints()

    own = {word for each in messages for word in runs_in(each.text)}
    found = terms_in(sealed(messages, Stamp(1, "r", 1.0, stable_hash("stamped")), as_columns=as_columns)).fingerprints
    assert np.isin(expected(own.union(*(other_links(each.text) for each in messages))), found).all()
    assert len(np.unique(found)) <= 1.01 * len(expected(own.union(*(other_runs(it.text).split() for it in messages))))


def test_a_link_is_found_by_its_host_and_the_domains_above_it():
    assert hosts_in("a.b.example.com/x?v=1") == {"a.b.example.com", "b.example.com", "example.com"}
    assert (hosts_in("10.0.0.1:80/x"), hosts_in("word"), hosts_in("3.14")) == ({"10.0.0.1"}, set(), set())


def test_merging_and_thinning_give_what_the_objects_would():
    objects = {
        f"{n:x}": sealed([Message(f"u{n % 2}", "1", 1.0, "#a", f"hello word{n}", "Guest")] * (n != 5))
        for n in range(MOST_OBJECTS)
    }
    digests, alone = list(objects), [merged_sections([key], 1, [], {key: blob}) for key, blob in objects.items()]
    assert (whole := merged_sections(digests, 40, alone, {})) == merged_sections(digests, 40, [], objects)
    assert merged_sections(digests[:-1], 3, [whole], {}) == merged_sections(digests[:-1], 3, [], objects)

    assert found_in(whole, Terms(words=[keyword_hash("word63")])) == [(0, 1 << 63)]
    assert found_in(whole, Terms(rooms=["#a"])) == [(0, 2**64 - 1 - (1 << 5))]
    assert found_in(whole, Terms(names=["guest", "#a"], nicks=["u0"])) == found_in(alone[5], Terms(["u1"])) == []
    assert sorted(bits & 0xFF for _, bits in found_in(whole, Terms(nicks=["guest"]))) == [0b01010101, 0b10001010]


def test_every_retained_object_is_in_one_bounded_segment_and_expiry_changes_only_one():
    def seal(slot):
        parts = tuple(LatePart(old, old, 300_000 * (slot == 50), f"{slot}-{old}") for old in range(slot - 9, slot))
        return Seal(
            lane=0,
            slot=slot,
            holders=(),
            owner="",
            records=3_000_000 if slot == 50 else 1,
            digest=str(slot),
            parts=parts,
        )

    seals = list(map(seal, range(48, 76)))
    planned = segments_of(seals, KeptSlots(42), unfinished=[76])
    retained = [copy.digest for each in seals for copy in each.copies if int(copy.digest[-2:]) >= 42]
    assert sorted(each.digest for some in planned.values() for each in some) == sorted(retained)
    for objects in planned.values():
        assert len(objects) <= MOST_OBJECTS and sum(each.records for each in objects) <= MOST_RECORDS
    assert sorted(each.name.last for each in planned)[-4:] == [72, 73, 74, 75]
    assert len(planned.keys() - segments_of(seals, KeptSlots(43), unfinished=[76]).keys()) == 1


async def test_a_search_of_a_month_reads_only_what_may_match_and_one_object_for_each_name_with_a_nick(tmp_path):
    async def slots(terms, **options):
        return sorted([each.seal.slot async for some in search.objects_with(0, terms, **options) for each in some])

    month = Month([encode(Message(f"u{n % 3}", str(n), 1.0, "#a", "hi", "Guest")) for n in range(24)], tmp_path)
    search, rare = await month.indexed(), list(month.slots[-24:-15])
    assert await slots(Terms([PERSON])) == rare
    assert await slots(Terms([PERSON]), slots=range(rare[3]), unread=[rare[1]]) == [rare[0], rare[2]]
    assert sorted(slot % 3 for slot in await slots(Terms(nicks=["guest"]), once=True)) == [0, 1, 2]
    assert await slots(Terms(nicks=["guest"]), slots=range(2), once=True) == [0, 1]
    next(tmp_path.glob("derived/*-0-48-71-*")).write_bytes(b"damaged")
    assert await slots(Terms([PERSON])) == [*range(48, 72), *rare]
