"""What is wrong with the cluster, in words."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from shoal.erasure.leftovers import Leftover
from shoal.node.listeners import deaf
from shoal.node.relays import SILENCE_S
from shoal.node.status import FailedRange, NodeStatus, Trouble
from shoal.refresh.archive.head import FarClock
from shoal.refresh.lead.schedule import OVERDUE_AFTER_S
from shoal.runtime.terminal import harmless, moment
from shoal.windows.calendar import Page
from shoal.windows.placement import Roster, too_few_zones

MOST_NAMED = 5
LONG_BACKLOG = 500_000  # records; a queue of batches refuses more at about twice as many
CLOSING_PATIENCE_S = 15
"""By then every stand-in has had its turn to close a slot."""
SILENT_IS_TROUBLE_FOR_S = 3_600
"""After that a relay may have been retired, so it is only named."""
MANY_UNTIMELY = 10
"""Lines from one relay. Fewer are strays, such as an old message that was edited, and the relay is only named."""
MANY_REJECTED = 100
"""Other rejected lines from one sender, while they are a good part of all that it sends."""


class Signs(NamedTuple):
    """What the ledger shows, as opposed to the nodes."""

    missing_windows: int = 0
    overdue_s: float = 0
    ledger_full: bool = False
    unclosed_since: int | None = None
    silent_since: int | None = None
    failed: Sequence[FailedRange] = ()
    leftovers: Sequence[Leftover] = ()
    overdue_stores: Sequence[str] = ()
    members_down: Sequence[str] = ()
    stopped_relays: Sequence[str] = ()
    far_clocks: Sequence[FarClock] = ()
    leap_s: float = 0
    calendar_ahead_s: float = 0
    crowded_windows: int = 0
    aside: str | None = None  # the node that was asked, if the others go on without it
    unwritable: Sequence[str] = ()
    unpublished: Sequence[int] = ()  # the ends of overdue ranges before the newest
    long_failure: str | None = None
    written_off: int = 0  # further missing windows, which an admin has salvaged or given up


def unclosed_since(page: Page, now: float) -> int | None:
    """The end of the first slot that should have closed by now, and has not."""
    end = (page.closed + 2) * page.settings.window_s
    return end if now > end + page.settings.grace_s + CLOSING_PATIENCE_S else None


def silent_since(page: Page, now: float) -> int | None:
    """The end of the last slot that took a record, if that is long ago. A replay clock may jump, so it never is."""
    last = page.openings.last_before(page.settings.slot(now) + 1)
    if last is None or page.clock is not None:
        return None
    end = (last + 1) * page.settings.window_s
    return end if now > end + SILENCE_S else None


def lately_stopped(silent_relays: Mapping[str, int], now: float) -> list[str]:
    return [relay for relay, heard_at in silent_relays.items() if now < heard_at + SILENT_IS_TROUBLE_FOR_S]


def without_ledger(name: str, since: int) -> Trouble:
    unavailable = f"the ledger has been unavailable to {name} since {moment(since)}"
    return Trouble("ledger_unavailable", f"{unavailable}, so it saves nothing and answers only status and metrics")


def troubles(nodes: list[NodeStatus], crews: Sequence[Sequence[str]], signs: Signs) -> list[Trouble]:
    """Causes come before their effects. `crews` are those that live records are sent to.

    A node that stands aside says only that, since it cannot tell how the others are doing.
    """
    if signs.aside:
        cut_off = f"{sum(node.state == 'down' for node in nodes)} of {len(nodes)} nodes"
        return [Trouble("nodes_down", f"{signs.aside} is cut off from {cut_off} and stands aside; ask another node")]
    return [*_of_saving(nodes, crews, signs), *_of_duties(nodes), *_of_results(nodes, signs)]


def _of_saving(nodes: list[NodeStatus], crews: Sequence[Sequence[str]], signs: Signs) -> Iterator[Trouble]:
    if down := [node.name for node in nodes if node.state == "down"]:
        yield Trouble("nodes_down", f"{len(down)} of {len(nodes)} nodes {_is(len(down))} down ({_some(down)})")
    if full := [node.name for node in nodes if node.disk_full]:
        hint = " (`shoal expiry` shows what cannot expire)" if signs.failed or signs.missing_windows else ""
        yield Trouble("disks_full", f"{_some(full)} {_is(len(full))} out of disk space{hint}")
    if failing := [name for name in signs.unwritable if name not in full and name not in down]:
        yield Trouble("disks_full", f"{_some(failing)} {_is(len(failing))} lately unable to write to disk")
    if signs.ledger_full:
        yield Trouble("ledger_full", "the ledger is full and refuses writes")
    if members := list(signs.members_down):
        yield Trouble(
            "ledger_members_down", f"{_count(len(members), 'etcd member', 'etcd members')} down ({_some(members)})"
        )
    unable = {*down, *full}
    short = {lane for lane, crew in enumerate(crews) if len(unable.intersection(crew)) > 1}
    if stuck := len(short.union(*(node.stuck_lanes for node in nodes))):
        yield Trouble("lanes_stuck", f"{_count(stuck, 'lane', 'lanes')} short of the two nodes that saving needs")
    if behind := [node.name for node in nodes if node.backlog > LONG_BACKLOG]:
        yield Trouble("saving_behind", f"{_some(behind)} {_is(len(behind))} falling behind on saving")
    if signs.calendar_ahead_s:
        yield Trouble("clocks_wrong", f"the closed windows reach {signs.calendar_ahead_s:,.0f} s past the clocks")
    elif signs.leap_s:
        leap = _clock_error(round(signs.leap_s))
        yield Trouble("clocks_wrong", f"the clock is {leap}, and no live record or other machine has confirmed it yet")
    if signs.unclosed_since is not None:
        yield Trouble("windows_not_closing", f"the windows that ended at {moment(signs.unclosed_since)} are not closed")
    if signs.silent_since is not None:
        yield Trouble("relays_silent", f"no relay has been heard since {moment(signs.silent_since)}")
    elif stopped := signs.stopped_relays:
        yield Trouble("relays_silent", f"{_some(_relays(stopped))} {_is(len(stopped))} silent")
    if max((lost := _untimely(nodes)).values(), default=0) >= MANY_UNTIMELY:
        relays = _some(_relays(relay for relay, _ in lost.most_common()))
        refused = f"{_count(lost.total(), 'line', 'lines')} refused as too old or too far ahead"
        yield Trouble("relays_untimely", f"{refused} (from {relays})")
    if far := [f"relay {harmless(each.relay)} is {_clock_error(each.error)}" for each in signs.far_clocks]:
        yield Trouble("relays_untimely", f"{_count(len(far), 'clock', 'clocks')} far off ({_some(far)})")
    rejected = by_sender(node.rejected_senders for node in nodes)
    if losing := {harmless(sender): lines for sender, lines in rejected.most_common() if lines >= MANY_REJECTED}:
        yield Trouble("lines_rejected", f"{sum(losing.values()):,} lines are rejected (from {_some([*losing])})")
    if unheard := deaf(node.listeners for node in nodes):
        why = _some([f"{harmless(relay)}: {harmless(trouble)}" for relay, trouble in unheard.items()])
        yield Trouble("listeners_deaf", f"{_count(len(unheard), 'listener', 'listeners')} unable to hear ({why})")


def _of_duties(nodes: list[NodeStatus]) -> Iterator[Trouble]:
    for duty, reason in {duty: why for node in nodes for duty, why in node.failing_duties.items()}.items():
        names = [node.name for node in nodes if duty in node.failing_duties]
        yield Trouble("duties_failing", f"{_some(names)} cannot {duty} ({harmless(reason)})")


def _of_results(nodes: list[NodeStatus], signs: Signs) -> Iterator[Trouble]:
    if failure := next((node.refresh_failure for node in nodes if node.refresh_failure), None):
        yield Trouble("refresh_failing", f"the refresh is failing ({failure})")
    if signs.overdue_s > OVERDUE_AFTER_S:
        yield Trouble("refresh_overdue", f"the refresh is {signs.overdue_s:,.0f} s overdue")
    if ends := signs.unpublished:
        ranges = _count(len(ends), "earlier range", "earlier ranges")
        yield Trouble("refresh_overdue", f"{ranges} still without a result (the oldest ends at {moment(min(ends))})")
    if failed := signs.failed:
        newest = max(failed, key=lambda each: each.end)
        others = f" and {len(failed) - 1:,} before it" if failed[1:] else ""
        text = f"the range that ends at {moment(newest.end)}{others} could not be analysed ({harmless(newest.reason)})"
        yield Trouble("periods_failed", text)
    if signs.long_failure:
        yield Trouble("long_failing", f"the long result could not be made ({harmless(signs.long_failure)})")
    if missing := signs.missing_windows:
        yield Trouble("windows_missing", f"{_count(missing, 'window', 'windows')} missing from published results")
    if short := sum(node.copies_short for node in nodes):
        yield Trouble("copies_short", f"{_count(short, 'copy', 'copies')} waiting for repair")
    if crowded := signs.crowded_windows:
        yield Trouble("copies_short", f"{_count(crowded, 'unsealed window', 'unsealed windows')} short of three zones")
    for doing in dict.fromkeys(node.catching_up for node in nodes if node.catching_up):
        names = [node.name for node in nodes if node.catching_up == doing]
        yield Trouble("copies_short", f"{_some(names)} {_is(len(names))} {doing}")
    if failing := sorted({id for node in nodes for id in node.failing_webhooks}):
        yield Trouble("webhooks_failing", f"{_count(len(failing), 'webhook', 'webhooks')} failing ({_some(failing)})")
    if signs.overdue_stores and not (signs.failed or signs.missing_windows or signs.written_off):  # those hold it up
        yield Trouble("expiry_overdue", f"the oldest {' and '.join(signs.overdue_stores)} should have expired long ago")
    if doubted := [each for each in signs.leftovers if each.is_in_doubt]:
        messages = _count(sum(each.messages for each in doubted), "restored message", "restored messages")
        times = _some([repr(each.through) for each in doubted])
        yield Trouble("erasure_incomplete", f"{messages} perhaps an erased person's (see who spoke at {times})")
    if left := [each for each in signs.leftovers if not each.is_in_doubt]:
        messages = _count(sum(each.messages for each in left), "message", "messages")
        remedy = _some([f'`shoal erase "{each.stand_in}"`' for each in left])
        yield Trouble("erasure_incomplete", f"{messages} left of erased people, as late renames show (run {remedy})")


def summary(
    nodes: list[NodeStatus],
    troubles: list[Trouble],
    silent_relays: Iterable[str] = (),
    caution: str | None = None,
    lacked: Mapping[str, list[str]] | None = None,
    written_off: int = 0,
) -> str:
    """What a restored backup `lacked` is named by its kind. That is no trouble, nor are windows `written_off`."""
    lost = ", ".join(f"{kind} ({_some(names)})" for kind, names in (lacked or {}).items())
    losses = [f"the restored backup lacked some {lost}"] if lost else []
    losses += [f"{_count(written_off, 'missing window', 'missing windows')} written off"] if written_off else []
    if troubles:
        wrong = [*(trouble.text for trouble in troubles), *losses]
        sentence = f"{', '.join(wrong[:-1])}, and {wrong[-1]}." if wrong[1:] else f"{wrong[0]}."
        return sentence[0].upper() + sentence[1:] if sentence.startswith(("the ", "no ", "relay ")) else sentence
    doings = {
        "silent": _relays(silent_relays),
        "sending a few lines that are too old or too far ahead": _relays(_untimely(nodes)),
        "draining": [node.name for node in nodes if node.state == "draining"],
        "keeping data from before a recovery aside": [node.name for node in nodes if node.has_data_aside],
        "shedding work": [node.name for node in nodes if node.shedding],
    }
    for node in nodes:
        if node.slow:
            doings.setdefault(f"set aside for {node.slow}", []).append(node.name)
    aside = "".join(f" ({_some(names)} {_is(len(names))} {doing})" for doing, names in doings.items() if names)
    up = f"All {len(nodes)} nodes are up" if nodes[1:] else "The node is up"
    but = ", and ".join(filter(None, [*losses, caution]))
    return f"{up}{aside}{'' if losses else ', and nothing is missing'}{but and f', but {but}'}."


def zones_caution(roster: Roster) -> str | None:
    """What no waiting mends, so it leaves the cluster healthy."""
    return too_few_zones([member for member in roster.members if member.name not in roster.draining])


def by_sender(of_each_node: Iterable[Mapping[str, int]]) -> Counter[str]:
    lines = Counter[str]()
    for each in of_each_node:
        lines.update(each)
    return lines


def _untimely(nodes: list[NodeStatus]) -> Counter[str]:
    return by_sender(node.untimely_relays for node in nodes)


def _relays(names: Iterable[str]) -> list[str]:
    return [f"relay {harmless(name)}" if name else "an unnamed relay" for name in names]


def _clock_error(seconds: int) -> str:
    return f"{abs(seconds):,} s {'ahead' if seconds > 0 else 'behind'}"


def _is(count: int) -> str:
    return "is" if count == 1 else "are"


def _count(count: int, one: str, several: str) -> str:
    return f"{count:,} {one if count == 1 else several} {_is(count)}"


def _some(names: list[str]) -> str:
    more = f" and {len(names) - MOST_NAMED} more" if len(names) > MOST_NAMED else ""
    return ", ".join(names[:MOST_NAMED]) + more
