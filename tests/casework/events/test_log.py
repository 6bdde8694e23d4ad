"""The log of events, on a real ledger."""

from collections import defaultdict
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from shoal.casework.events import log as event_log
from shoal.casework.events import log_feed
from shoal.casework.events.log import LAST, LOG, EventLog, Logged, Subscription, Untaken, entries_for
from shoal.ledger.encrypted import KeyLacked
from shoal.ledger.opening import open_ledger
from shoal.migrations.event_numbers import move_past_seen
from tests.support.etcd import closing, patiently


@pytest.fixture
async def ledger(tmp_path):
    async with closing(open_ledger(str(tmp_path / "ledger.db"), None, tmp_path / "seen")) as ledger:
        await patiently(ledger.get, "any")
        for id in ("dead", "sound"):
            await ledger.swap(id, 0, b"1", await EventLog(ledger).subscribing(id))
        yield ledger


async def write(ledger, numbers):
    events = [Logged(f"e{number}", "verdict.given", f"g-{number}", msgspec.Raw(b'"name"')) for number in numbers]
    await ledger.swap(events[0].id, 0, b"1", entries_for(events))


async def each_apart(groups):
    return {group: group for group in groups}


async def take(log, id, is_taken):
    """One round of calls. Gives the ids of the events that were taken."""

    async def as_it_is(event):
        return event

    subscription, revision = await log.subscription(id)
    feed, taken = log_feed.LogFeed(subscription, ["verdict.given"], log, lambda: 0, as_it_is, each_apart), []
    await feed.queue_more()
    for owed in feed.owed():
        event = await owed.make()
        owed.settle(is_taken(event.id))
        taken += [event.id] * is_taken(event.id)
    await log.advance(id, revision, feed.subscription)
    await log.trim()
    return taken


async def test_more_events_than_can_wait_are_all_kept_for_a_dead_receiver_and_then_deleted(ledger, monkeypatch):
    monkeypatch.setattr(log_feed, "MOST_WAITING", 300)
    log, every = EventLog(ledger), [f"e{number}" for number in range(900)]
    for first in range(0, 900, 100):
        await write(ledger, range(first, first + 100))
    assert await log.collect() == 900

    async def rounds(id, is_taken):
        return [each for _ in range(6) for each in await take(log, id, is_taken)]

    assert await rounds("dead", lambda _: False) == [] and await rounds("sound", lambda _: True) == every
    assert len((await log.subscription("dead"))[0].waiting) == 400 and len(await log.owed_subjects()) == 900
    assert sorted(await rounds("dead", lambda id: id != "e7")) == sorted(set(every) - {"e7"})
    assert len(await ledger.scan(LOG, LOG + "~")) == 1 and await log.owed_subjects() == {"g-7"}


@pytest.mark.parametrize("seed", range(4))
async def test_refused_matches_hold_up_no_other_subject_and_all_come_once_in_order(ledger, monkeypatch, seed):
    monkeypatch.setattr(log_feed, "MOST_WAITING", 6)
    for module in (log_feed, event_log):
        monkeypatch.setattr(module, "EVENTS_A_PAGE", 7)
    log, random, written, taken = EventLog(ledger), Random(seed), defaultdict(list), defaultdict(list)
    await log.advance("dead", (await log.subscription("dead"))[1], Subscription(10**6))

    async def as_it_is(event):
        return event

    async def one_round(refused):
        subscription, revision = await log.subscription("sound")
        feed = log_feed.LogFeed(subscription, ["verdict.given", "watch.matched"], log, lambda: 0, as_it_is, each_apart)
        has_more, before = await feed.queue_more(), sum(map(len, taken.values()))
        for owed in feed.owed():
            event = await owed.make()
            owed.settle(event.subject not in refused)
            taken[event.subject] += [event.id] * (event.subject not in refused)
        assert len(feed.subscription.waiting) < 6 + 4 + 7
        await log.advance("sound", revision, feed.subscription)
        await log.trim()
        return has_more or before < sum(map(len, taken.values()))

    for turn, refused in enumerate([{"w-1"}, {"w-1", "w-2"}, {"w-2", "w-3"}, set()]):
        for number in range(40):
            subject = random.choice(["w-1", "w-1", "w-2", "w-3", "w-4", "g-1"])
            kind, slot = ("verdict.given", None) if subject == "g-1" else ("watch.matched", 5)
            written[subject].append(id := f"e{turn}-{number}")
            await log.add(Logged(id, kind, subject, msgspec.Raw(b"1"), slot))
            if random.random() < 0.2:
                await log.collect()
                await one_round(refused)
        await log.collect()
        while await one_round(refused):
            pass
        assert all(taken[each] == written[each] for each in written.keys() - refused)
    assert not await ledger.scan(LOG, LOG + "~")


async def test_a_collector_that_read_an_event_before_an_erasure_does_not_bring_the_name_back(ledger, monkeypatch):
    log, append = EventLog(ledger), EventLog._append

    async def after_an_erasure(*arguments):
        monkeypatch.undo()
        await log.rewrite(lambda event: replace(event, content=msgspec.Raw(b'"gone"')))
        return await append(*arguments)

    await write(ledger, [1])
    monkeypatch.setattr(EventLog, "_append", after_an_erasure)
    assert [bytes(each.content) for each in (await log.page(0, await log.collect())).values()] == [b'"gone"']


async def test_an_event_that_expires_during_a_round_is_counted(ledger):
    floor = [5]
    feed = log_feed.LogFeed(
        Subscription(1, (Untaken(1, "w", 5),)), [], EventLog(ledger), lambda: floor[-1], None, each_apart
    )
    (owed,) = feed.owed()
    floor.append(6)
    assert (await owed.make(), feed.expired) == (None, 1)


async def test_a_counter_that_began_again_moves_past_what_was_seen(ledger):
    log = EventLog(ledger)
    await write(ledger, range(3))
    await log.collect()
    assert len(await take(log, "sound", lambda _: True)) == 3
    await ledger.delete(LAST, LAST + " ")
    await move_past_seen(ledger)
    await write(ledger, [3])
    await log.collect()
    assert await take(log, "sound", lambda _: True) == ["e3"]


async def test_no_event_is_numbered_while_the_counter_lacks_its_key(ledger, monkeypatch):
    async def without_the_key(start, stop, scan=ledger.scan):
        if start == "webhook/":
            raise KeyLacked
        return await scan(start, stop)

    await write(ledger, [0])
    with monkeypatch.context() as lost:
        lost.setattr(ledger, "scan", without_the_key)
        with pytest.raises(KeyLacked):
            await EventLog(ledger).collect()
    await ledger.swap(LAST, 0, b"7")
    assert await EventLog(ledger).collect() == 8
