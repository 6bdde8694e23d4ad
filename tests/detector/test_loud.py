"""Loud senders are capped, by a rule that does not depend on windows or seats."""

import msgspec
import numpy as np
import pytest

from shoal.casework.report import Report
from shoal.cli.render import describe
from shoal.collectives.team import Team
from shoal.detector.findings import CappedUser
from shoal.detector.index.loud import MOST_LISTED, capped_in, merged
from shoal.detector.index.tokens import Index
from shoal.detector.screen.entries import screen
from shoal.detector.screen.strongest import WORDS_A_MESSAGE, WORDS_A_USER
from shoal.identity.people import counted
from shoal.records.caps import BYTES_A_SECOND, KEYWORDS_A_QUARTER, MESSAGES_A_QUARTER
from shoal.records.keywords import MOST_KEYWORDS
from shoal.records.record import Alias, Message, encode
from shoal.records.table import Table
from tests.support import scripted
from tests.support.chat import PERIOD, START, Chat, central
from tests.support.cluster import rig
from tests.support.scripted import bots, chatter, sighting


def said(user, count, text, seconds=900, first=0):
    return [
        encode(Message(user, f"{user}{at}", START + first + seconds * at / count, "#r", text)) for at in range(count)
    ]


def analysed(table):
    return sorted(table.id[table.within_caps].tolist()), capped_in(table)


def test_each_cap_is_counted_and_named():
    records = said("calm", MESSAGES_A_QUARTER, "a few words") + said("quick", 1000, "hi")
    records += said("wordy", 200, "word " * 64) + said("paster", 2, "word " * 5000)
    table = Table.of(records)
    table, capped = table.take(table.within_caps), capped_in(table)
    assert capped.loudest == [
        CappedUser("quick", 1000, MESSAGES_A_QUARTER, 0),
        CappedUser("wordy", 200, KEYWORDS_A_QUARTER // 64, 0),
        CappedUser("paster", 2, 2, 2),
    ]
    assert (capped.users, capped.left_out) == (3, len(records) - len(table))
    assert np.diff(table.word_starts).max() == MOST_KEYWORDS


def test_each_quarter_hour_has_its_own_share():
    assert capped_in(Table.of(said("busy", 4 * MESSAGES_A_QUARTER, "hi", seconds=3600))).users == 0


def test_a_table_keeps_every_row_but_few_keywords_of_a_torrent():
    table = Table.of(said("loud", 5000, "word " * 50, seconds=5))
    assert len(table) == 5000
    assert 0 < len(table.words) <= 5 * (BYTES_A_SECOND // 250 + 1) * 50


def test_copies_stamped_by_many_relays_are_not_a_torrent():
    copies = [encode(Message("ann", f"m{at % 3}", START + at / 100, "#r", "word " * 50)) for at in range(90)]
    assert len(Table.of(copies).words) == 90 * 50


def test_the_sample_is_the_same_in_any_order_and_any_windows():
    records = said("loud", 6000, "word " * 20, seconds=60) + said("quick", 900, "hi", first=300)
    shuffled = [records[at] for at in np.random.default_rng(0).permutation(len(records))]
    parts = [Table.of(shuffled[:100]), Table.of(shuffled[100:4000]), Table.of(shuffled[4000:])]
    assert analysed(Table.concat(parts)) == analysed(Table.of(records))


def counted_from(parts, aliases=()):
    return counted([Table.of(part) for part in parts], aliases, PERIOD, 86_400, Team.solo())


def test_the_sample_is_the_same_however_late_or_often_the_records_came():
    records = said("loud", 240, "word " * 20, seconds=4) + said("guest", 40, "more " * 20, seconds=2, first=1)
    aliases = [Alias("guest", START + 2, "loud")]
    whole = counted_from([records], aliases)
    assert 0 < capped_in(whole.table).left_out < 200
    for parts in ([records[::2], records[1::2]], [records, records[::3]], [records * 20, records[:100]]):
        windows = counted_from(parts, aliases)
        assert (analysed(windows.table), windows.fingerprint) == (analysed(whole.table), whole.fingerprint)
        assert sorted(windows.table.words.tolist()) == sorted(whole.table.words.tolist())


def test_a_copy_beyond_the_rate_is_still_a_copy():
    calm, torrent = (said("loud", 100, "word " * 20, *when) for when in ((100, 0), (1, 500)))
    assert counted_from([calm + torrent]).messages == 100


def test_the_list_is_bounded_and_the_same_on_any_seats():
    users = [said(f"u{at}", 301 + at % 7, "hi") for at in range(MOST_LISTED + 20)]
    whole = capped_in(Table.of([record for records in users for record in records]))
    assert (whole.users, len(whole.loudest)) == (MOST_LISTED + 20, MOST_LISTED)
    assert merged([capped_in(Table.of(records)) for records in users]) == whole


@pytest.fixture
def chat(seed):
    chat = Chat(1000, seed=4 + seed)
    chat.lockstep(chat.chatters(12), chat.rare(8), chat.turns(6))
    return chat


def test_a_loud_user_changes_no_group(chat):
    before = [group.members for group in central(chat.table()).groups]
    common = sorted(chat.ordinary_words().items(), key=lambda pair: -pair[1])
    chat.records += said("loud", 50_000, " ".join(word for word, _ in common[:3]), seconds=600, first=200)
    assert [group.members for group in central(chat.table()).groups] == before != []


def test_pastes_put_few_words_in_the_tensor(chat):
    pasters = chat.newcomers(10)
    for text in [chat.rare(100) for _ in range(20)]:
        for person in pasters:
            chat.say(person, 400 + chat.random.uniform(0, 10), text)
    index = Index.of(chat.table(), PERIOD, Team.solo())
    entries = screen(index, Team.solo())[0]
    theirs = np.isin(np.array(index.table.names)[index.user[entries.message]], pasters)
    assert len(set(entries.word[theirs].tolist())) == WORDS_A_USER
    assert np.bincount(entries.message).max() <= WORDS_A_MESSAGE


def test_a_cluster_counts_every_message_and_says_who_was_capped():
    records = [
        *chatter(400),
        *bots(2),
        *(sighting(f"x{at}", scripted.START + at / 5, "loud", "hi") for at in range(4000)),
    ]
    with rig(3, clock=float(scripted.START)) as cluster:
        cluster.save(records)
        cluster.close_through(scripted.END)
        result = cluster.latest()
    loud = {"user": "loud", "messages": 4000, "analyzed": 300, "shortened": 0}
    assert result["capped"] == {"users": 1, "left_out": 3700, "loudest": [loud]}
    assert result["messages"] == len(records)
    assert "  loud: 300 of 4,000 messages analysed" in describe(msgspec.convert(result, Report)).splitlines()


def test_messages_beyond_the_caps_are_not_indexed_and_the_table_is_not_copied():
    table = Table.of(said("loud", 2000, "the same few words", seconds=600) + said("quiet", 5, "hello", seconds=600))
    index = Index.of(table, PERIOD, Team.solo())
    assert index.table.words is table.words and index.table.ts is table.ts
    assert sorted(index.row.tolist()) == np.flatnonzero(table.within_caps).tolist()
    assert (index.totals.messages, sorted(index.activity.tolist()), len(index.tokens)) == (305, [5, 300], 1205)


@pytest.mark.parametrize("is_pasted", [False, True])
def test_a_member_who_drowns_their_acts_in_canned_lines_stays_in_the_group(is_pasted, seed):
    chat = Chat(1000, seed=seed)
    people, words, canned = chat.chatters(12), chat.rare(8), [chat.filler() for _ in range(10)]
    for turn in chat.turns(8):
        for person in people:
            chat.say(person, turn + chat.random.uniform(0, 10), words if is_pasted else chat.pick(words, 5))
    for line in canned * 400:
        chat.say(people[0], chat.any_time(), line)
    assert sorted(people) in [group.members for group in central(chat.table()).groups]


def test_a_text_that_is_said_very_often_keeps_a_share_of_the_sample_beside_many_that_are_said_once():
    once = [encode(Message("loud", f"once{at}", START + at * 0.9, "#r", f"line {at}")) for at in range(1000)]
    table = Table.of(once + said("loud", 1000, "again"))
    sample = [table.message(row).text for row in np.flatnonzero(table.within_caps)]
    assert len(sample) == MESSAGES_A_QUARTER
    assert MESSAGES_A_QUARTER // 3 < sample.count("again") < MESSAGES_A_QUARTER * 2 // 3
