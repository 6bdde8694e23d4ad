"""Checks a trial's answers, and says in Markdown where the time of each first result went."""

import bisect
import gzip
import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.refresh_figures import Refresh, print_acknowledgements, print_answers, print_reissues
from benchmarks.trial.attacks import print_attacks
from benchmarks.trial.script import (
    ALERTS,
    CALLS,
    FEED,
    SAMPLES,
    START,
    STATUSES,
    STRIKES,
    TIMELINE,
    VERSIONS,
    AnalystCall,
    Sample,
    Usage,
)
from benchmarks.vitals import table
from shoal.refresh.result import Result
from shoal.runtime.timeline import OUTSIDE_PHASES, Instant, Mark, Span
from shoal.traffic.network import Network
from shoal.traffic.report import FeedReport, merge
from shoal.traffic.scenario import Scenario
from shoal.windows.settings import Settings

GRACE_S = Settings(lanes=1).grace_s
USES = ("computing", "sending", "queued", "blocked", "waiting")
LEG_TIMES = ("cpu_s", "no_core_s", "travel_s")
MOST_HOSTS_NAMED = 5
CAUGHT_UP_S = 5


def lines_of(path, shape):
    """A line may have been half written when the file was copied, or when its writer was killed."""
    decode, entries = msgspec.json.Decoder(shape).decode, []
    for line in path.read_bytes().split(b"\n")[:-1] if path.exists() else ():
        try:
            entries.append(decode(line))
        except msgspec.DecodeError:
            print(f"A line of {path} is damaged, and is left out.")
    return entries


def cpu_s(spans):
    return sum(span.computing_s + span.sending_s for span in spans)


@dataclass
class Replica:
    """One process's run of one member."""

    host: int
    member: int
    spans: list[Span] = field(default_factory=list)

    def phases(self):
        """Its spans by phase, and by how often it had been in that phase. Time between two counts for the first."""
        runs, visits, name = defaultdict(list), Counter(), None
        for span in self.spans:
            if span.phase not in (OUTSIDE_PHASES, name):
                name = span.phase
                visits[name] += 1
            runs[name or "start", visits[name]].append(span)
        return runs


class Job:
    """One attempt, as all the hosts saw it."""

    def __init__(self):
        self.replicas = dict[tuple[int, int, float], Replica]()  # by host, member, and the end of its last span

    def add(self, host, span):
        """A replica's spans leave no gap, which tells two apart that one host has run for the same member."""
        replica = self.replicas.pop((host, span.member, span.began), None) or Replica(host, span.member)
        replica.spans.append(span)
        self.replicas[host, span.member, span.ended] = replica

    def winners(self):
        """Of each member's replicas, the first to get furthest."""
        ranked = sorted(self.replicas.values(), key=lambda each: (len(each.spans), -each.spans[-1].ended))
        return list({each.member: each for each in ranked}.values())

    @property
    def spans(self):
        return [span for replica in self.replicas.values() for span in replica.spans]

    def critical_path(self, until):
        """Walks back from the member that ended last, along the last-sent payload of each wait."""
        senders = dict[tuple[int, int], tuple[Instant, Replica]]()
        for replica in self.replicas.values():
            for step, sent in (each for span in replica.spans for each in span.sent.items()):
                if sent.at <= senders.get((replica.member, step), (sent,))[0].at:
                    senders[replica.member, step] = sent, replica
        replica = max(self.winners(), key=lambda each: (each.spans[-1].ended <= until) * each.spans[-1].ended)
        now, path, seen = Instant(replica.spans[-1].ended, cpu_s(replica.spans)), [], set()
        while True:
            waits = (wait for span in replica.spans for wait in span.waits if wait.ended.at <= now.at)
            wait = max(waits, key=lambda wait: wait.ended.at, default=None)
            since = wait.ended if wait else Instant(replica.spans[0].began, 0)
            causes = {(source, wait.step) for source in wait.sources} - seen if wait else set()
            cause = max(
                (each for each in causes if each in senders), key=lambda cause: senders[cause][0].at, default=None
            )
            sent, sender = senders.get(cause, (since, None))
            at_work_s, own_s = now.at - since.at, now.cpu_s - since.cpu_s
            times = since.at, own_s, at_work_s - own_s, since.at - sent.at
            path.append(Leg(replica.host, *times, replica.member, wait.step if wait else 0))
            if sender is None:
                return path[::-1]
            now, replica = sent, sender
            seen.add(cause)


class Leg(NamedTuple):
    """A member's work on the critical path, which `began` once a payload had been on its way for `travel_s`."""

    host: int
    began: float
    cpu_s: float
    no_core_s: float
    travel_s: float
    member: int
    step: int  # that payload's

    @property
    def key(self):
        return self.host, self.member, self.step


class Hosts:
    """What the hosts of nodes and relays left. Jobs are by kind and range's end, and marks by name too."""

    def __init__(self, outs, trial, turn, ends=None):
        self.jobs, self.marks = defaultdict(lambda: defaultdict(Job)), defaultdict(lambda: defaultdict(dict))
        self.samples, self.feeds, self.strikes = {}, [], defaultdict(list)
        for host in range(len(trial.nodes) + trial.feeders):
            out = outs / str(host) / str(turn)
            for entry in lines_of(out / TIMELINE, Mark | Span):
                if ends is not None and entry.end not in ends:
                    continue
                if isinstance(entry, Span):
                    self.jobs[entry.kind, entry.end][entry.job].add(host, entry)
                else:
                    self.marks[entry.kind, entry.end][entry.name].setdefault(host, entry.at)
            if host < len(trial.nodes) and (samples := lines_of(out / SAMPLES, Sample)):
                self.samples[host] = samples
            if feeds := [msgspec.json.decode(path.read_bytes(), type=FeedReport) for path in out.glob(f"*{FEED}")]:
                self.feeds.append(msgspec.structs.replace(merge(feeds), end=max(feed.end for feed in feeds)))
            for line in (out / STRIKES).read_text().splitlines() if (out / STRIKES).exists() else ():
                self.strikes[int(line.split()[0])].append(host)

    def main_job(self, end, until):
        """Of a period's attempts, the one that got furthest."""
        jobs = [job for job in self.jobs["refresh", end].values() if job.spans[0].began < until]
        return max(
            jobs, key=lambda job: (max(len(e.spans) for e in job.replicas.values()), len(job.spans)), default=None
        )

    def shares(self, host, began, ended):
        """Of a machine's time, as shares of one core."""
        samples = self.samples[host]
        first, last = (bisect.bisect(samples, at, key=lambda sample: sample.at) for at in (began, ended))
        first, last = samples[max(first - 1, 0)], samples[min(last, len(samples) - 1)]
        ticks = max(100 * (last.at - first.at), 1)
        return {
            name: max(getattr(last, name) - getattr(first, name), 0) / ticks for name in Sample.__struct_fields__[1:]
        }


def spread(times, origin=0):
    half, most, last = np.percentile(list(times), (50, 90, 100)) - origin
    return {"Half": f"{half:.2f}", "90%": f"{most:.2f}", "Last": f"{last:.2f}"}


def phase_rows(replicas, end):
    """A member has finished a phase once one of its replicas has. The uses are the means of the first 90% to finish."""
    finishers = defaultdict(dict)
    for replica in replicas:
        for key, spans in replica.phases().items():
            best = finishers[key].get(replica.member)
            goes_on = spans[-1] is not replica.spans[-1]
            if best is None or (not goes_on, spans[-1].ended) < best[0]:
                finishers[key][replica.member] = (not goes_on, spans[-1].ended), replica.host, spans
    rows = []
    for (name, _), members in finishers.items():
        ranked = sorted(((spans[-1].ended, host, spans) for _, host, spans in members.values()), key=lambda e: e[0])
        most = [spans for *_, spans in ranked[: -(-len(ranked) * 9 // 10)]]
        uses = {use: sum(getattr(span, f"{use}_s") for spans in most for span in spans) / len(most) for use in USES}
        row = {"Phase": name, "Of": len(ranked)} | spread((ended for ended, *_ in ranked), end)
        row |= {use.title(): f"{seconds:.3f}" for use, seconds in uses.items()}
        rows.append(row | {"Most CPU": f"{max(cpu_s(spans) for *_, spans in ranked):.3f}"})
    return rows


def mark_rows(marks, end, until):
    times = {name: [at for at in by_host.values() if at <= until] for name, by_host in marks.items()}
    return [{"Phase": f"({name})", "Of": len(ats)} | spread(ats, end) for name, ats in times.items() if ats]


def print_path(hosts, job, end, until):
    path, usual_s = job.critical_path(until), statistics.median(cpu_s(each.spans) for each in job.winners())
    own_s, no_core_s, travel_s = (sum(getattr(leg, name) for leg in path) for name in LEG_TIMES)
    print(f"\nThe critical path begins at {path[0].began - end:.2f} s on host {path[0].host}.", end=" ")
    print(f"Its {len(path)} legs have {own_s:.2f} s of members' CPU, {no_core_s:.2f} s of members without a core,")
    print(f"and {travel_s:.2f} s of payloads on their way. The median member used {usual_s:.2f} s of CPU.\n")
    held, rows = Counter(), []
    for leg in path:
        held[leg.host] += leg.cpu_s + leg.no_core_s + leg.travel_s
    for host, seconds in held.most_common(MOST_HOSTS_NAMED):
        legs, own = [leg for leg in path if leg.host == host], [e for e in job.replicas.values() if e.host == host]
        row = {"Host": host, "On the path": f"{seconds:.2f}", "Legs": len(legs)}
        row |= {name: f"{sum(getattr(leg, name) for leg in legs):.2f}" for name in LEG_TIMES}
        row |= {"Members": len(own), "Their CPU": f"{sum(cpu_s(each.spans) for each in own):.2f}"}
        shares = hosts.shares(host, end + GRACE_S, until) if host in hosts.samples else {}
        rows.append(row | {name: f"{share:.0%}" for name, share in shares.items()})
    print(table(rows))


def print_machines(hosts, began, ended):
    shares = [hosts.shares(host, began, ended) for host in hosts.samples]
    rows = [
        {"Share of a core": label} | {name: f"{of([each[name] for each in shares]):.0%}" for name in shares[0]}
        for label, of in (("mean", np.mean), ("90% of machines", lambda x: np.percentile(x, 90)), ("most", max))
    ]
    print("\n" + table(rows))


def print_refresh(hosts, refresh, machines):
    """The limit is the grace, and then one replica's CPU for each member, spread evenly over the machines."""
    end, until = refresh.result.end, refresh.result.end + refresh.lag_s
    print(f"\n## Version {refresh.result.version} ({refresh.fault}): {refresh.lag_s:.2f} s\n")
    if struck := hosts.strikes[end]:
        print(f"The fault struck {len(struck)} hosts, of which the first is {struck[0]}.")
    for (kind, its_end), jobs in hosts.jobs.items():
        for job in jobs.values() if kind != "early" else ():
            if spans := [span for span in job.spans if span.ended > end and span.began < until]:
                first, last = min(span.began for span in spans) - end, max(span.ended for span in spans) - end
                print(f"- {kind} of {its_end - end:+} s: {len(job.replicas)} replicas,", end=" ")
                print(f"from {first:.2f} to {last:.2f} s, {cpu_s(spans):.1f} s of CPU")
    if not (job := hosts.main_job(end, until)):
        return
    print(
        f"\nThe limit for this work is {GRACE_S + sum(cpu_s(each.spans) for each in job.winners()) / machines:.2f} s.\n"
    )
    rows = phase_rows(job.replicas.values(), end)
    rows += mark_rows(hosts.marks["refresh", end] | hosts.marks["version", end], end, until)
    print(table(sorted(rows, key=lambda row: float(row["Half"]))))
    print_path(hosts, job, end, until)
    print_machines(hosts, end + GRACE_S, until)


def print_calls(calls):
    rows = []
    for kind in sorted({call.kind for call in calls}):
        own = [call for call in calls if call.kind == kind]
        times = np.percentile([call.took_s for call in own], (50, 95, 99))
        row = {"Call": kind, "Made": len(own), "Failed": sum(bool(call.trouble) for call in own)}
        rows.append(row | {name: f"{s:.2f}" for name, s in zip(("Median", "95%", "99%"), times, strict=True)})
    print(f"\n{table(rows)}\n\nFailures: {Counter(call.trouble for call in calls if call.trouble).most_common(5)}")


def versions_in(folder, scenes):
    """Each period's first result, unless a later period's came sooner, and the newest other version of each range."""
    firsts, later = {}, {}
    for path in sorted(folder.iterdir(), key=lambda path: int(path.name.partition("-")[0])):
        result = msgspec.json.decode(gzip.decompress(path.read_bytes()), type=Result)
        if result.end <= max(firsts, default=0):
            later[result.end] = result
        elif not result.failure:
            lag_s = float(path.stem.partition("-")[2]) - result.end
            firsts[result.end] = Refresh(result, lag_s, scenes.get(result.end, "backlog"))
    return firsts, later


def load_row(feeds, usages, began, ended):
    """What the relays sent in a period, and what the nodes used between the two statuses around its end."""
    seconds = [second for feed in feeds for at, second in feed.seconds.items() if began <= at < ended]
    row = {"Sightings a second": f"{sum(second.sent for second in seconds) / (ended - began):,.0f}"}
    row["Relays behind, s"] = max((second.behind_s for second in seconds), default=0.0)
    if 0 < (after := bisect.bisect(usages, ended, key=lambda usage: usage.at)) < len(usages):
        first, last = usages[after - 1], usages[after]
        used_s = sum(max(cpu_s - first.cpu_s.get(name, cpu_s), 0) for name, cpu_s in last.cpu_s.items())
        row |= {"Cores": used_s / (last.at - first.at), "Peak GiB": f"{max(last.memory_bytes.values()) / 2**30:.2f}"}
    return row


def summary_row(refresh, start):
    result, cost = refresh.result, refresh.result.cost
    row = {"Version": result.version, "Period's end": f"{result.end - start:+}", "Scene": refresh.fault}
    row |= {"Lag, s": refresh.lag_s, "Messages": f"{result.messages:,}", "Lead": cost.lead, "Attempts": cost.attempts}
    return row | {"Hops": cost.hops, "MB": sum(cost.bytes.values()) / 1e6}


def print_relays(feeds, start):
    def caught_up(feed):
        times = (at for at, second in sorted(feed.seconds.items()) if second.sent and second.behind_s < CAUGHT_UP_S)
        return next(times, math.inf) - start

    times, cpu_s = sorted(map(caught_up, feeds)), sum(feed.cpu_s for feed in feeds)
    print(f"Relays had caught up after {times[len(times) // 2]} s at the median, and {times[-1]} s at worst.", end=" ")
    print(f"They used {cpu_s / max(max(feed.end for feed in feeds) - start, 1):.1f} cores.")
    print(f"Of {sum(feed.sent for feed in feeds):,} sightings, {sum(feed.rejected for feed in feeds):,} were rejected.")


def report(trial, turn, outs, must_check):
    """Says whether each period of the script so far has a result, and whether those are right. The gist comes last."""
    watcher, hosts = outs / str(len(trial.hosts) - 1) / str(turn), Hosts(outs, trial, turn)
    print(f"\n# Turn {turn}: {trial.builds[turn] or 'this checkout'}\n")
    scenes = trial.labels(turn, start := int((watcher / START).read_text()))
    firsts, later = versions_in(watcher / VERSIONS, scenes)
    usages, scripted = lines_of(watcher / STATUSES, Usage), [each for end, each in firsts.items() if end in scenes]
    rows = (
        summary_row(it, start) | load_row(hosts.feeds, usages, end - trial.every, end) for end, it in firsts.items()
    )
    print(table(list(rows)))
    by_scene = defaultdict(list)
    for refresh in sorted(firsts.values(), key=lambda refresh: refresh.lag_s):
        by_scene[refresh.fault] += [refresh] * (refresh.result.end > start)
    for ranked in filter(None, by_scene.values()) if hosts.samples else ():
        for place in sorted({(len(ranked) - 1) // 2, len(ranked) - 1}):  # each scene's median, and its slowest
            print_refresh(hosts, ranked[place], len(trial.nodes))
    print("\n## The whole script")
    if hosts.samples and scripted:
        print_machines(hosts, min(scenes), max(firsts))
    if calls := lines_of(watcher / CALLS, AnalystCall):
        print_calls(calls)
    is_right = True
    if must_check:
        print("\n## The answers\n")
        network = Network(Scenario(**trial.network(start), own_times=True))
        whole = [each for each in scripted if each.result.end not in trial.ends_of("swap", start)]
        is_right = print_answers(whole, network, trial.every, start - trial.backlog)
        print_reissues([result for result in later.values() if result.start >= start - trial.backlog], network)
        print_attacks(network, [refresh.result for refresh in firsts.values()], watcher / ALERTS)
        print(f"Counts are right: {is_right}")
    if hosts.feeds and scripted:
        print_relays(hosts.feeds, start)
        print_acknowledgements(hosts.feeds, min(scenes) - trial.every, max(firsts) + 1, [])
    peak = max((each for usage in usages for each in usage.memory_bytes.values()), default=0)
    print(f"The fullest node peaked at {peak / 2**30:.2f} GiB.")
    lags = defaultdict(list)
    for end in reversed(range(max(scenes), start, -trial.every)):
        lags[scenes.get(end, "backlog")].append(f"{firsts[end].lag_s:.1f}" if end in firsts else "none")
    for scene, its in lags.items():
        print(f"Lag in {scene}:", *its)
    skipped = [end - start for end in scenes if end not in firsts]
    print(f"Periods of the script with no result: {skipped}. Hosts that left samples: {len(hosts.samples)}.")
    return is_right and not skipped and not any(feed.rejected for feed in hosts.feeds)
