"""Every fault scenario, the longest first."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tests.promises import (
    changes,
    child_faults,
    drills,
    folding,
    hub_faults,
    joint_faults,
    long_results,
    ordeals,
    outages,
    progress,
    single_faults,
    upkeep,
)
from tests.promises.hosts import loopback_site
from tests.promises.machines import NODES, limit_memory, local_site, released_site, small_disks, three_regions
from tests.promises.network import networked_site
from tests.support.release import RELEASE_0_1, RELEASE_0_2, RELEASE_0_6

SQLITE, ETCD = ("sqlite",), ("etcd",)
BOTH = SQLITE + ETCD


@dataclass(frozen=True)
class Scenario:
    play: Callable
    one_at_a_time: bool = True  # so no window may ever be missing
    site: Callable = local_site
    ledgers: tuple = BOTH
    nodes: int = NODES
    soak_only: tuple = ()  # the ledgers on which the tests leave it out
    on_one_core: bool = False  # for each five nodes, so that queries compete with the refresh
    is_drill: bool = False  # it notes when nodes are away, so the checks of `load.py` apply
    starts_on: str | None = None  # the commit of the release that its site runs at first

    @property
    def needs_root(self):
        return self.site in (small_disks, _in_small_memory, networked_site, _for_ordeals, _in_zones)


def _with_short_retain(folder, etcd, nodes):
    return local_site(folder, etcd, nodes, ["--retain", str(outages.SHORT_RETAIN_S)])


def _with_quick_results(folder, etcd, nodes):
    return local_site(folder, etcd, nodes, ["--every", "2", "--horizon", "20"])


def _with_long_results(folder, etcd, nodes):
    return local_site(folder, etcd, nodes, ["--long-every", str(long_results.EVERY_S)])


def _in_small_memory(folder, etcd, nodes):
    limit_memory()
    return local_site(folder, etcd, nodes, ["--lanes", "1"])


def _with_a_lane_a_node(folder, etcd, nodes):
    return local_site(folder, etcd, nodes, ["--lanes", str(nodes)])


def _upgrade(commit, finishes, soak_only):
    play, site = partial(outages.upgrade, finishes=finishes), partial(released_site, commit=commit)
    return Scenario(play, one_at_a_time=False, site=site, soak_only=soak_only, starts_on=commit)


def _for_ordeals(folder, etcd, nodes):
    return loopback_site(folder, etcd, nodes, small_disks=dict.fromkeys(ordeals.victims(nodes), 96))


def _in_zones(folder, etcd, nodes):
    return loopback_site(folder, etcd, nodes, zones=3)


def _ordeal(*faults, nodes=NODES, site=_for_ordeals, soak_only=()):
    """With seven nodes or more, the victims are a whole crew."""
    play = partial(progress.through, ordeals=faults)
    return Scenario(play, one_at_a_time=False, site=site, ledgers=ETCD, nodes=nodes, soak_only=soak_only)


def _rolling_upgrade(nodes, soak_only):
    site = partial(released_site, commit=RELEASE_0_6)
    return Scenario(changes.rolling_upgrade, site=site, nodes=nodes, soak_only=soak_only, starts_on=RELEASE_0_6)


SCENARIOS = {
    "small-rolling-upgrade": _rolling_upgrade(NODES, soak_only=ETCD),
    "random-single-faults": Scenario(single_faults.at_random, soak_only=BOTH),
    "random-joint-faults": Scenario(joint_faults.at_random, one_at_a_time=False, soak_only=BOTH),
    "ordeals-with-hubs": _ordeal(
        ordeals.split, ordeals.split_with_a_bridge, ordeals.third_silent, nodes=hub_faults.NODES, soak_only=BOTH
    ),
    "folding-beside-erasure-and-backup": Scenario(folding.beside_erasure_and_backup, soak_only=ETCD),
    "folding-at-every-step": Scenario(folding.at_every_step, soak_only=BOTH),
    "folding-beside-expiry": Scenario(folding.beside_expiry, site=_with_short_retain, soak_only=SQLITE),
    "quick-results": Scenario(single_faults.around_a_tile, site=_with_quick_results, nodes=4, soak_only=ETCD),
    "long-results": Scenario(long_results.while_nodes_fail, site=_with_long_results, nodes=4, soak_only=ETCD),
    "split-one-way": _ordeal(ordeals.few_cannot_call),
    "split-the-other-way": _ordeal(ordeals.few_cannot_be_called),
    "third-lost": _ordeal(ordeals.third_killed, nodes=7),
    "split": _ordeal(ordeals.split, nodes=7),
    "split-with-a-bridge": _ordeal(ordeals.split_with_a_bridge, nodes=6),
    "split-between-zones": _ordeal(ordeals.split_between_zones, nodes=6, site=_in_zones),
    "several-full-disks": _ordeal(ordeals.full_disks),
    "restarts": _ordeal(ordeals.restarts),
    "kills": _ordeal(ordeals.kills),
    "kills-in-any-order": _ordeal(ordeals.kills_in_any_order),
    "mates-lose-the-ledger": _ordeal(ordeals.mates_lose_the_ledger),
    "outage-longer-than-retain": Scenario(
        outages.longer_than_retain, one_at_a_time=False, site=_with_short_retain, soak_only=ETCD
    ),
    "outage-with-backlogs": Scenario(outages.with_backlogs, one_at_a_time=False, soak_only=SQLITE),
    "power-cut": Scenario(drills.power_cut, one_at_a_time=False, soak_only=SQLITE, is_drill=True),
    "long-backlog": Scenario(drills.long_backlog, site=_in_small_memory, nodes=3, soak_only=ETCD, is_drill=True),
    "region-returns": Scenario(
        drills.region_returns, one_at_a_time=False, site=networked_site, ledgers=ETCD, nodes=6, is_drill=True
    ),
    "overload": Scenario(drills.overload, nodes=3, soak_only=ETCD, is_drill=True),
    "children-killed": Scenario(child_faults.killed, soak_only=ETCD, is_drill=True),
    "children-crash": Scenario(child_faults.at_random, soak_only=ETCD),
    "children-paused": Scenario(child_faults.paused, soak_only=BOTH, is_drill=True),
    "whole-tree": Scenario(child_faults.whole_tree, soak_only=BOTH, is_drill=True),
    "deaths-during-queries": Scenario(child_faults.deaths_during_queries, one_at_a_time=False, soak_only=BOTH),
    "upgrade": _upgrade(RELEASE_0_1, finishes=False, soak_only=ETCD),
    "upgrade-from-0.2": _upgrade(RELEASE_0_2, finishes=True, soak_only=BOTH),
    "outage-of-many-periods": Scenario(outages.of_many_periods, one_at_a_time=False, soak_only=BOTH, is_drill=True),
    "erasure": Scenario(upkeep.erasure, soak_only=ETCD),
    "shorter-period": Scenario(upkeep.shorter_period, soak_only=BOTH),
    "backup": Scenario(upkeep.backup, soak_only=ETCD),
    "growth": Scenario(changes.growth, site=_with_a_lane_a_node, nodes=changes.FOUNDERS, soak_only=SQLITE),
    "rolling-upgrade": _rolling_upgrade(12, soak_only=BOTH),
    "webhook": Scenario(changes.webhook_through_restarts, soak_only=BOTH),
    "far-region": Scenario(
        single_faults.disk_lost_then_owner_killed,
        site=partial(three_regions, round_trips_ms=(20, 500, 500)),
        nodes=6,
        soak_only=BOTH,
    ),
    "hubs-fail": Scenario(
        hub_faults.killed_paused_and_cut_off, site=networked_site, ledgers=ETCD, nodes=hub_faults.NODES
    ),
    "hubs-killed-and-paused": Scenario(hub_faults.killed_and_paused, nodes=hub_faults.NODES, soak_only=BOTH),
    "lead-killed-1": Scenario(partial(single_faults.lead_killed, third=0)),
    "lead-killed-2": Scenario(partial(single_faults.lead_killed, third=1)),
    "lead-killed-3": Scenario(partial(single_faults.lead_killed, third=2)),
    "region-lost": Scenario(joint_faults.region_lost, site=three_regions, nodes=6),
    "netsplit": Scenario(joint_faults.netsplit, one_at_a_time=False, site=networked_site, ledgers=ETCD),
    "one-link-cut": Scenario(joint_faults.one_link_cut, one_at_a_time=False, site=networked_site, ledgers=ETCD),
    "one-way-cuts": Scenario(single_faults.one_way_cuts, site=networked_site, ledgers=ETCD),
    "slow-lossy-link": Scenario(single_faults.slow_lossy_link, site=networked_site, ledgers=ETCD),
    "two-of-a-crew-down": Scenario(joint_faults.two_of_a_crew_down, one_at_a_time=False),
    "only-copy-away": Scenario(joint_faults.only_copy_away, one_at_a_time=False),
    "every-disk-full": Scenario(joint_faults.every_disk_full, one_at_a_time=False, site=small_disks),
    "everything-killed": Scenario(joint_faults.everything_killed, one_at_a_time=False),
    "etcd-members-paused": Scenario(single_faults.etcd_members_paused, ledgers=ETCD, soak_only=BOTH),
    "etcd-member-wiped": Scenario(single_faults.etcd_member_wiped, ledgers=ETCD),
    "full-disk": Scenario(single_faults.full_disk, site=small_disks),
    "short-of-cpu": Scenario(single_faults.full_disk, site=small_disks, ledgers=ETCD, on_one_core=True),
    "long-pause": Scenario(single_faults.long_pause),
    "stutter": Scenario(single_faults.stutter, soak_only=BOTH),
    "crash-loop": Scenario(single_faults.crash_loop, soak_only=BOTH),
    "drain": Scenario(single_faults.drain, soak_only=ETCD),
    "lead-paused": Scenario(single_faults.lead_paused, soak_only=BOTH),
    "one-after-another": Scenario(single_faults.one_after_another),
    "owner-killed-mid-window": Scenario(single_faults.owner_killed_mid_window),
    "owner-killed-during-a-seal": Scenario(single_faults.owner_killed_during_a_seal),
    "owner-killed-at-the-periods-end": Scenario(single_faults.owner_killed_at_the_periods_end),
    "loud-senders": Scenario(changes.loud_senders, soak_only=ETCD),
    "token-revoked": Scenario(changes.token_revoked_in_a_pause, soak_only=SQLITE),
    "empty-disk": Scenario(single_faults.empty_disk),
    "old-disk": Scenario(single_faults.old_disk),
    "corrupt-files": Scenario(single_faults.corrupt_files),
}
