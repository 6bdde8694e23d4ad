"""Every fault scenario, the longest first."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tests.promises import hub_faults, joint_faults, single_faults
from tests.promises.machines import NODES, local_site, small_disks, three_regions
from tests.promises.network import networked_site

ETCD = ("etcd",)


@dataclass(frozen=True)
class Scenario:
    play: Callable
    one_at_a_time: bool = True  # so no window may ever be missing
    site: Callable = local_site
    ledgers: tuple = ("sqlite", "etcd")
    nodes: int = NODES
    soak_only: bool = False
    on_one_core: bool = False  # for each five nodes, so that queries compete with the refresh

    @property
    def needs_root(self):
        return self.site not in (local_site, three_regions)


SCENARIOS = {
    "random-single-faults": Scenario(single_faults.at_random, soak_only=True),
    "random-joint-faults": Scenario(joint_faults.at_random, one_at_a_time=False, soak_only=True),
    "hubs-fail": Scenario(
        hub_faults.killed_paused_and_cut_off, site=networked_site, ledgers=ETCD, nodes=hub_faults.NODES
    ),
    "hubs-killed-and-paused": Scenario(hub_faults.killed_and_paused, nodes=hub_faults.NODES, soak_only=True),
    "lead-killed-1": Scenario(partial(single_faults.lead_killed, third=0)),
    "lead-killed-2": Scenario(partial(single_faults.lead_killed, third=1)),
    "lead-killed-3": Scenario(partial(single_faults.lead_killed, third=2)),
    "region-lost": Scenario(joint_faults.region_lost, site=three_regions, ledgers=("sqlite",), nodes=6),
    "region-and-etcd-member-lost": Scenario(
        joint_faults.region_lost, site=three_regions, ledgers=ETCD, nodes=6, soak_only=True
    ),
    "netsplit": Scenario(joint_faults.netsplit, one_at_a_time=False, site=networked_site, ledgers=ETCD),
    "one-link-cut": Scenario(joint_faults.one_link_cut, one_at_a_time=False, site=networked_site, ledgers=ETCD),
    "one-way-cuts": Scenario(single_faults.one_way_cuts, site=networked_site, ledgers=ETCD),
    "slow-lossy-link": Scenario(single_faults.slow_lossy_link, site=networked_site, ledgers=ETCD),
    "two-of-a-crew-down": Scenario(joint_faults.two_of_a_crew_down, one_at_a_time=False),
    "only-copy-away": Scenario(joint_faults.only_copy_away, one_at_a_time=False),
    "every-disk-full": Scenario(joint_faults.every_disk_full, one_at_a_time=False, site=small_disks),
    "everything-killed": Scenario(joint_faults.everything_killed, one_at_a_time=False),
    "etcd-members-paused": Scenario(single_faults.etcd_members_paused, ledgers=ETCD, soak_only=True),
    "etcd-member-wiped": Scenario(single_faults.etcd_member_wiped, ledgers=ETCD),
    "full-disk": Scenario(single_faults.full_disk, site=small_disks),
    "short-of-cpu": Scenario(single_faults.full_disk, site=small_disks, ledgers=ETCD, on_one_core=True),
    "long-pause": Scenario(single_faults.long_pause),
    "stutter": Scenario(single_faults.stutter, soak_only=True),
    "crash-loop": Scenario(single_faults.crash_loop, soak_only=True),
    "drain": Scenario(single_faults.drain, soak_only=True),
    "lead-paused": Scenario(single_faults.lead_paused, soak_only=True),
    "one-after-another": Scenario(single_faults.one_after_another),
    "owner-killed-mid-window": Scenario(single_faults.owner_killed_mid_window),
    "owner-killed-during-a-seal": Scenario(single_faults.owner_killed_during_a_seal),
    "owner-killed-at-the-periods-end": Scenario(single_faults.owner_killed_at_the_periods_end),
    "empty-disk": Scenario(single_faults.empty_disk),
    "old-disk": Scenario(single_faults.old_disk),
    "corrupt-files": Scenario(single_faults.corrupt_files),
}
