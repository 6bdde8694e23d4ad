"""A history: everything that clients sent and got back, one JSON event a line, timed by one clock.

| `kind`                          | Fields                                                                       |
|---------------------------------|------------------------------------------------------------------------------|
| header                          | format, seed, settings, origin, alone_since                                  |
| batch                           | number, lines, copied_by (relays that send the lines under their own names)  |
| send, latest, version, query,   | node, began, ended, request, status (None when there was no answer), answer, |
| messages, status, token, change | retry_after                                                                  |
| long                            | as for `latest`; only the scenario `long-results` asks for it                |
| verify                          | at, version, exit, answer                                                    |
| fault                           | at, what                                                                     |
| outage                          | from, to: no node ran in between                                             |
| drill                           | at; from then on, every absence of a node is noted                           |
| away                            | nodes, from, to                                                              |
| out_of_memory                   | at, node, bytes                                                              |
| exited                          | at, node: its process was gone; only a trial on one core looks for that      |
| upgraded                        | at; the release before this one answered until then                          |
| upgrade_finished                | at                                                                           |
| erased                          | user, from, to: the erasure began and was done                               |
| period_changed                  | every_s, of the ranges that end later than after                             |
| revoked                         | at, for the token that `token` calls bear                                    |
| webhook                         | at, when it was added; through, the last version that it has dealt with      |
| posted                          | at, status, key and group, of a call that the webhook's receiver got         |
| waited                          | at, what, share: how much of its time limit the wait used                    |
| settled                         | at, problem (None when the cluster did settle); the read-back follows        |
"""

import asyncio
import contextlib
import math
import time
from pathlib import Path

import msgspec

FORMAT = 2
RECEIPTS = (200, 422)
_EPOCH_AT_ZERO = time.time() - time.monotonic()


def now():
    """Epoch seconds that never step, so that the order of two events is certain."""
    return _EPOCH_AT_ZERO + time.monotonic()


@contextlib.contextmanager
def writing(path):
    """Yields `write(kind, **fields) -> event`."""
    with Path(path).open("wb") as file:

        def write(kind, **fields):
            event = {"kind": kind, **fields}
            file.write(msgspec.json.encode(event) + b"\n")
            file.flush()
            return event

        yield write


@contextlib.asynccontextmanager
async def within(limit_s, what, write):
    """As `asyncio.timeout`, and writes down what share of the limit was used."""
    began = now()
    try:
        async with asyncio.timeout(limit_s):
            yield
    finally:
        write("waited", at=now(), what=what, share=round((now() - began) / limit_s, 2))


class History:
    def __init__(self, events):
        self.events = events
        self.header = events[0]
        if self.header.get("format") != FORMAT:
            raise ValueError(f"this is not a history of format {FORMAT}")
        self.settings = self.header["settings"] | {"later": next(iter(self.of("period_changed")), None)}
        self.erasures = self.of("erased")

    @classmethod
    def load(cls, path):
        return cls(msgspec.json.Decoder().decode_lines(Path(path).read_bytes()))

    def of(self, *kinds):
        return [event for event in self.events if event["kind"] in kinds]

    def answered(self, *kinds):
        return [call for call in self.of(*kinds) if call["status"] == 200]

    def versions(self, kinds=("latest", "version")):
        """The call that first brought each version, in the order of versions."""
        first = {}
        for call in sorted(self.answered(*kinds), key=lambda call: call["ended"]):
            first.setdefault(call["answer"]["version"], call)
        return [first[version] for version in sorted(first)]

    def results(self):
        """Each version once, but for those that failed, and every answered query."""
        return [call for call in self.versions() + self.answered("query") if not call["answer"].get("failure")]

    def receipts(self):
        """The sends that were answered line by line."""
        return [call for call in self.of("send") if call["status"] in RECEIPTS]

    def erasures_before(self, call):
        """How many were done when it began, or None if one was under way during it."""
        if any(each["from"] < call["ended"] and call["began"] < each["to"] for each in self.erasures):
            return None
        return sum(each["to"] <= call["began"] for each in self.erasures)

    def upgraded_at(self):
        return next((event["at"] for event in self.of("upgraded")), -math.inf)

    def newest_level_from(self):
        was_upgraded = len({call["answer"].get("release") for call in self.results()}) > 1
        return next((event["at"] for event in self.of("upgrade_finished")), math.inf if was_upgraded else -math.inf)

    def settled_at(self):
        return next((event["at"] for event in self.of("settled") if not event["problem"]), float("inf"))

    def clock_lead_s(self):
        """How far any node's clock was seen ahead of the recorder's."""
        return max([0, *(call["answer"]["now"] - call["ended"] for call in self.answered("status"))])


def missing_windows(result):
    windows = result["coverage"]["windows"] + result["coverage"].get("open_windows", [])
    return [window for window in windows if window["state"] == "missing"]


def has_gaps(result):
    """Whether it lacks a window of its own, or an earlier one that could have held an alias."""
    return bool(missing_windows(result) or result["coverage"]["alias_gaps"])


def is_interim(settings, to):
    """With quick results, only the ranges that tile the time are owed a complete version."""
    periods_a_range = settings["horizon_s"] // settings["every_s"]
    return periods_a_range >= 10 and to % (periods_a_range * settings["every_s"]) != 0


def periods(settings, start, end):
    """The range of each refresh that covers some of [start, end], but for the interim ones."""
    horizon, later = settings["horizon_s"], settings.get("later")

    def every(to):
        return (later if later and to > later["after"] else settings)["every_s"]

    ends = [to for to in range(math.floor(start) + 1, int(end + horizon) + 1) if to % every(to) == 0]
    return [(to - horizon, to) for to in ends if to - horizon <= end and not is_interim(settings, to)]


def periods_with(settings, times):
    """The range of each refresh that covers one of these times, in order."""
    return sorted({period for second in set(map(int, times)) for period in periods(settings, second, second)})
