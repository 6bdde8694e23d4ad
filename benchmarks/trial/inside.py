"""What a trial with --probe and --profile says of the processes, the nodes' loops and the rounds in some refreshes."""

import itertools
import re
import statistics
from collections import Counter, defaultdict

import numpy as np

from benchmarks.trial.report import GRACE_S, LEG_TIMES, MOST_HOSTS_NAMED, Hosts, lines_of, mark_rows, versions_in
from benchmarks.trial.script import PROBE, PROCESSES, PROFILES, START, VERSIONS
from benchmarks.vitals import table

MOST_ROWS = 30
SCAFFOLD = re.compile(r"\((<frozen|threading|node_probe|asyncio/runners|uvloop/|concurrent/|shoal/(cli/|__main))")


class Inside:
    """Of the periods that have these `ends`. `probed` has each kind of the probe's lines, with the host first."""

    def __init__(self, trial, turn, outs, ends):
        self.hosts, self.every, self.count = Hosts(outs, trial, turn, ends), trial.every, len(trial.nodes)
        self.outs = [outs / str(host) / str(turn) for host in range(self.count)]
        watcher = outs / str(len(trial.hosts) - 1) / str(turn)
        firsts = versions_in(watcher / VERSIONS, trial.labels(turn, int((watcher / START).read_text())))[0]
        self.ends, self.untils = ends, {end: end + firsts[end].lag_s for end in ends if end in firsts}
        self.used, self.probed = [lines_of(out / PROCESSES, list) for out in self.outs], defaultdict(list)
        for host, out in enumerate(self.outs):
            for line in lines_of(out / PROBE, list):
                self.probed[line[0]].append((host, *line[1:]))
        self.paths = {
            end: (job, job.critical_path(until))
            for end, until in self.untils.items()
            if (job := self.hosts.main_job(end, until))
        }

    def has(self, at):
        return at // self.every * self.every in self.ends

    def shares(self, spans):
        """Of a core, by role, over these hosts' spans of time."""
        used, seconds = Counter(), sum(ended - began for _, began, ended in spans)
        for host, began, ended in spans:
            for at, by_role in self.used[host]:
                for role, (ticks, in_kernel, _) in by_role.items() if began < at - 0.25 <= ended else ():
                    used[role] += ticks / 100
                    used["(of those, in the kernel)"] += in_kernel / 100
            for name, share in self.hosts.shares(host, began, ended).items() if host in self.hosts.samples else ():
                used[f"({name})"] += share * (ended - began) * (name in ("busy", "idle", "stolen"))
        return Counter({role: each / seconds for role, each in used.items()})


def print_moments(inside):
    """When each mark had been passed by the median host and by the last, and what the critical path was made of."""
    rows = []
    for end, (job, path) in sorted(inside.paths.items()):
        until, row = inside.untils[end], {"End": end, "Replicas": len(job.replicas)}
        marks = mark_rows(inside.hosts.marks["refresh", end] | inside.hosts.marks["version", end], end, until)
        for mark in sorted(marks, key=lambda mark: float(mark["Half"])):
            row[mark["Phase"]] = mark["Last"] if mark["Of"] == 1 else f"{mark['Half']}, {mark['Last']}"
        row |= {"Lag": f"{until - end:.2f}", "The path begins": f"{path[0].began - end:.2f}"}
        rows.append(row | {name: f"{sum(getattr(leg, name) for leg in path):.2f}" for name in LEG_TIMES})
    print(table(rows))


def print_processes(inside):
    everyone, worst = range(inside.count), []
    for end, (_, path) in inside.paths.items():
        held = Counter()
        for leg in path:
            held[leg.host] += leg.cpu_s + leg.no_core_s + leg.travel_s
        worst += [(host, end + GRACE_S, inside.untils[end]) for host, _ in held.most_common(MOST_HOSTS_NAMED)]
    spans = {
        "Whole period": [(host, end, end + inside.every) for end in inside.ends for host in everyone],
        "Between refreshes": [
            (host, until, end + inside.every)
            for end, until in inside.untils.items()
            for host in everyone
            if until < end + inside.every
        ],
        "In the grace": [(host, end, end + GRACE_S) for end in inside.ends for host in everyone],
        "In refreshes": [(host, end + GRACE_S, until) for end, until in inside.untils.items() for host in everyone],
        "The five longest on the path": worst,
    }
    columns = {name: inside.shares(each) for name, each in spans.items() if each}
    roles = [role for role, share in sum(columns.values(), Counter()).most_common() if share > 0.005]
    print("\n## Shares of a core\n")
    print(table([{"Process": role} | {name: f"{of[role]:.1%}" for name, of in columns.items()} for role in roles]))


def print_costs(title, costs, node_periods):
    """`costs` has a name, a host, a count and milliseconds of CPU in each entry."""
    counts, by_host = Counter(), defaultdict(Counter)
    for name, host, count, cpu_ms in costs:
        counts[name] += count
        by_host[name][host] += cpu_ms
    nodes, periods = node_periods
    rows = [
        {"Name": name, "Times": counts[name] / nodes / periods, "CPU, ms": its.total() / nodes / periods}
        | {"The most": max(its.values()) / periods, "On host": its.most_common(1)[0][0]}
        for name, its in sorted(by_host.items(), key=lambda each: -each[1].total())[:MOST_ROWS]
    ]
    print(f"\n## {title}, for each node and period\n\n{table(rows)}")


def print_tasks(inside):
    scale, probed = (inside.count, len(inside.ends)), inside.probed
    tasks = [(f"{name}, nice {nice}", h, 1, cpu) for h, name, nice, at, _, cpu in probed["task"] if inside.has(at)]
    print_costs("Children's tasks", tasks, scale)
    steps, before = [], {}
    for host, at, spent in probed["tasks"]:
        total = spent.pop("(loop)")[1]
        spent["(the loop's thread in all)"], before[host] = (0, max(total - before.get(host, 0), 0)), total
        steps += [(name, host, *cost) for name, cost in spent.items() if inside.has(at - 3)]
    print_costs("Steps of the node's loop, and its threads' work", steps, scale)
    slow = defaultdict(list)
    for _, at, took_ms, cpu_ms, name, place in probed["slow"]:
        slow[place or name] += [(took_ms, cpu_ms)] * inside.has(at)
    rows = [
        {"Task, and where it stopped": place, "A period": len(its) / scale[1]}
        | {"With over 50 ms of CPU": sum(cpu_ms > 50 for _, cpu_ms in its) / scale[1]}
        | dict(zip(("Mean ms", "Mean CPU"), np.mean(its, axis=0), strict=True))
        | dict(zip(("Most ms", "Most CPU"), np.max(its, axis=0), strict=True))
        for place, its in sorted(slow.items(), key=lambda each: -sum(map(sum, each[1])))[:MOST_ROWS]
        if its
    ]
    print(f"\n## Steps that held a loop for over 50 ms, on all nodes\n\n{table(rows)}")
    if stalls := [rest for _, at, *rest in probed["stall"] if inside.has(at)]:
        late, cpu, queued = np.sum(stalls, axis=0) / scale[0] / scale[1]
        print(f"\nIn a period, a node's 50 ms timer was over 50 ms late {len(stalls) / scale[0] / scale[1]:.1f} times,")
        print(f"by {late:.0f} ms in all. Meanwhile its loop had {cpu:.0f} ms of CPU, and queued for {queued:.0f} ms.")


def travel_parts(inside, job, path):
    """Of each leg's last payload to come: until its node had it, had written it, it had reached the kernel, and so on.

    A mate sends only when it is asked. So where the sender's seat has one, the link's time is counted apart.
    """
    name, posted, delivered, hosts = job.spans[0].job[-6:], defaultdict(list), {}, defaultdict(set)
    for host, its_job, member, step, at, written_ms in inside.probed["posted"]:
        if its_job == name:
            posted[host, member, step].append((at, written_ms / 1000))
            hosts[member].add(host)
    for host, its_job, member, step, at, source, _, held_ms in inside.probed["delivered"]:
        if its_job == name:
            delivered[host, member, step] = at, max(held_ms, 0) / 1000, source
    for sender, leg in itertools.pairwise(path):
        if leg.key not in delivered:
            continue
        (arrived, held_s, source), sent = delivered[leg.key], leg.began - leg.travel_s
        if posts := posted[min(hosts[source], key=lambda host: host != sender.host, default=0), source, leg.step]:
            heard, writing_s = max((each for each in posts if each[0] <= arrived), default=posts[0])
            times = np.maximum.accumulate([sent, heard, heard + writing_s, arrived - held_s, arrived, leg.began])
            parts = np.diff(np.minimum(times, max(leg.began, sent)))
            yield leg.step, np.insert(parts, 2 if len(hosts[source]) > 1 else 3, 0)


def in_line(rows, calls):
    """The numbers of a member's steps. Those that it took alone, as the root does, count for the step before."""
    numbers = []
    for name, *row in rows:
        if len(numbers) < len(calls) and name == calls[len(numbers)]:
            numbers.append(np.array(row))
        elif numbers:
            numbers[-1] += row
    return numbers


def print_rounds(inside):
    """Those of the refreshes whose steps are the most usual."""
    steps = defaultdict(dict)
    for _, _, end, member, rows in inside.probed["steps"]:
        if end in inside.paths and len(rows) > len(steps[end].get(member, ())):
            steps[end][member] = rows
    if not steps:
        return
    calls = {end: statistics.mode(tuple(row[0] for row in rows) for rows in its.values()) for end, its in steps.items()}
    usual = statistics.mode(calls.values())
    ends, on_path = [end for end in steps if calls[end] == usual], defaultdict(lambda: np.zeros(9))
    for job, path in map(inside.paths.get, ends):
        for leg, following in zip(path, [*path[1:], None], strict=True):
            on_path[following.step if following else len(usual) + 1][:2] += leg.cpu_s, leg.no_core_s
            on_path[leg.step][2] += leg.travel_s
        for step, parts in travel_parts(inside, job, path):
            on_path[step][3:] += parts
    names = "CPU before", "No core", "Travel", "= to its node", "writing", "link", "with a mate", "unread", "waking"
    rows, members = [], [in_line(rows, usual) for end in ends for rows in steps[end].values()]
    for place, name in enumerate([*usual, "(to the end)"]):
        its = np.array([rows[place] for rows in members if len(rows) > place] or [[0] * 5])
        sent, nbytes, taken, taken_bytes, cpu_ms = its.T
        row = {"Step": place + 1, "Call": name.replace("<", " < ")}
        row["Senders > takers"] = f"{(sent > 0).sum() // len(ends)} > {(taken > 0).sum() // len(ends)}"
        row |= {"Payloads": sent.sum() // len(ends), "MB": nbytes.sum() / len(ends) / 1e6}
        row |= {"Most kB taken": taken_bytes.max() // 1000, "Mean CPU": cpu_ms.mean(), "Most CPU": cpu_ms.max()}
        rows.append(row | dict(zip(names, np.rint(1000 * on_path[place + 1] / len(ends)).astype(int), strict=True)))
    rows = [row for row in rows if any(row[name] for name in ("Payloads", *names))]  # most of the heads' are skipped
    rows.append({"Call": "In all"} | {name: sum(row[name] for row in rows) for name in ("Payloads", "MB", *names)})
    print(f"\n## The steps of {len(ends)} refreshes\n\nTimes are in ms. From `CPU before` on, they are the path's.\n")
    print(table(rows))


def print_profiles(inside, folder):
    """A thread that is queued for the core counts as at work. The merged stacks are kept in the folder."""
    stacks = defaultdict(Counter)
    for out in inside.outs:
        for line in (out / PROFILES).read_text().split("\n")[:-1] if (out / PROFILES).exists() else ():
            end, role, rest = line.split(" ", 2)
            if int(end) in inside.ends:
                stack, _, count = rest.rpartition(" ")
                stacks[role][stack] += int(count)
    for role, counts in stacks.items():
        (folder / f"{role}.collapsed").write_text("".join(f"{stack} {n}\n" for stack, n in counts.most_common()))
        within, own = Counter(), Counter()
        for stack, count in counts.items():
            frames = [re.sub(r":\d+\)", ")", each) for each in stack.split(";") if not SCAFFOLD.search(each)]
            within.update(dict.fromkeys(frames, count))
            own[next((each for each in frames[::-1] if "(shoal/" in each), (frames or ["(the loop)"])[0])] += count
        pairs, total = zip(within.most_common(2 * MOST_ROWS), own.most_common(2 * MOST_ROWS), strict=False), own.total()
        rows = [
            {"Within": outer, "Share": f"{n / total:.1%}", "Innermost of Shoal's": inner, "Its": f"{m / total:.1%}"}
            for (outer, n), (inner, m) in pairs
        ]
        print(f"\n## The profile of the {role}: {total:,} samples\n\n{table(rows)}")


def look_inside(trial, turn, outs, ends, folder):
    inside = Inside(trial, turn, outs, set(ends))
    print_moments(inside)
    print_processes(inside)
    print_rounds(inside)
    print_tasks(inside)
    folder.mkdir(parents=True, exist_ok=True)
    print_profiles(inside, folder)
