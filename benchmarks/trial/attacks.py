"""Holds each of the event's attacks against the results, and against the alerts that the webhook's receiver got."""

import gzip
import math

import msgspec

from benchmarks.vitals import table
from shoal.traffic.score import LEAST_F1
from shoal.traffic.spelling import names
from shoal.traffic.styles import PERIOD_S
from shoal.traffic.truth import truth

ALERT_WITHIN_S = 120


def first_line(network, attack):
    every_cohort, end = network.people.sees.any(axis=0), attack.once + attack.style.spread_s
    scripts = (network.script(period) for period in range(attack.once // PERIOD_S, end // PERIOD_S + 1))
    place, said = [each.name for each in network.groups].index(attack.name), []
    for lines in (script.between(attack.once, end, every_cohort) for script in scripts):
        said += lines.posts.ms[lines.troupe == place][:1].tolist()
    return said[0] / 1000


def members_row(network, attack, results):
    """By the newest result that covers all of the attack."""
    end = attack.once + attack.style.spread_s
    if not (covering := [result for result in results if result.start <= attack.once and end <= result.end]):
        return {}
    sighted = (
        each.members for each in truth(network, attack.once, end, chatter=False).groups if each.name == attack.name
    )
    planted, groups = set(next(sighted, ())), (set(group.members) for group in covering[-1].groups)
    found = max((set(), *groups), key=lambda members: len(members & planted))
    return {"Found": len(found & planted), "Missed": len(planted - found), "Others": len(found - planted)}


def print_attacks(network, results, folder):
    """An alert is for an attack if most of its members are the attack's."""
    paths = sorted(folder.iterdir())
    alerts = [(float(p.stem), msgspec.json.decode(gzip.decompress(p.read_bytes()))["group"]["members"]) for p in paths]
    rows = []
    for attack in (group for group in network.groups if group.once is not None):
        crew = set(names(attack.members))
        times = [at for at, members in alerts if len(crew.intersection(members)) > LEAST_F1 * len(members)]
        row = {"Attack": attack.name, "Accounts": len(crew), "Room": attack.room, "Alerts": len(times)}
        row["First line to alert, s"] = min(times, default=math.inf) - first_line(network, attack)
        rows.append(row | members_row(network, attack, results))
    if rows:
        delays = sorted(row["First line to alert, s"] for row in rows)
        print(f"\n{table(rows)}\n\nOf {len(rows)} attacks, {sum(s <= ALERT_WITHIN_S for s in delays)} had", end=" ")
        print(f"an alert within {ALERT_WITHIN_S} s. The median took {delays[len(rows) // 2]:.0f} s.")
        print("The great raid:", ", ".join(f"{name.lower()} {each:.0f}" for name, each in list(rows[0].items())[3:]))
