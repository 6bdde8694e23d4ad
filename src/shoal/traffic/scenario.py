"""Everything that decides a network's traffic. Equal scenarios give equal bytes on every machine."""

from dataclasses import dataclass

from shoal.traffic.styles import EVERYDAY_KINDS, KINDS, PERIOD_S

DEFAULT_START = 1_767_225_600
MOST_USERS = 1 << 24
EVENT_ROOMS = 4
RAID_S = KINDS["raid"].spread_s


@dataclass(frozen=True, kw_only=True)
class Outages:
    """Netsplits and silenced listeners. The shares are of all relays or all users."""

    splits: int  # in each period
    cut_relays: float
    stranded_users: float  # seen only by the cut relays, so only late
    renamed_users: float
    silenced_relays: float


OUTAGES = {
    "none": Outages(splits=0, cut_relays=0, stranded_users=0, renamed_users=0, silenced_relays=0),
    "usual": Outages(splits=3, cut_relays=0.02, stranded_users=0.01, renamed_users=0.005, silenced_relays=0.01),
    "heavy": Outages(splits=9, cut_relays=0.3, stranded_users=0.15, renamed_users=0.1, silenced_relays=0.2),
}


@dataclass(frozen=True, kw_only=True)
class Scenario:
    users: int = 10_000
    relays: int = 20
    seen_by: float = 0.05  # the share of the relays that see each user
    seed: int = 0
    messages: float = 22.5  # ordinary chat, for each user in each period
    rooms: int | None = None  # by default, one for every 50 users
    groups: int | None = None  # by default, one for every 100 users, up to 36
    kinds: tuple[str, ...] = tuple(EVERYDAY_KINDS)
    sizes: tuple[int, ...] = (20, 50, 12, 120, 30, 6, 16)
    decoys: bool = True
    outages: str = "usual"
    own_times: bool = False  # each relay stamps its copies by its own clock
    event: int | None = None  # when a live event begins, in seconds since 1970
    event_seconds: int = PERIOD_S
    raiders: int | None = None  # in the event's great raid: by default, one for every 20 users
    rises: tuple[int, ...] = ()  # at each of these seconds, ordinary chat grows by half of its first rate

    def __post_init__(self) -> None:
        if not 1 <= self.users <= MOST_USERS:
            raise ValueError(f"users must be from 1 to {MOST_USERS:,}")
        if not 1 <= self.relays <= 10_000:
            raise ValueError("relays must be from 1 to 10,000")
        if not 0 < self.seen_by <= 1:
            raise ValueError("seen-by must be above 0 and at most 1")
        if not 0 <= self.messages <= 1000:
            raise ValueError("messages must be from 0 to 1,000 a user")
        if self.seed < 0 or self.group_count < 0:
            raise ValueError("seed and groups must be at least 0")
        if not 1 <= self.room_count <= self.users:
            raise ValueError("rooms must be from 1 to the number of users")
        if not self.sizes or min(self.sizes) < 2:
            raise ValueError("a group needs at least 2 members")
        if not self.kinds or not set(self.kinds) <= set(KINDS):
            raise ValueError(f"kinds must be among {', '.join(KINDS)}")
        if self.outages not in OUTAGES:
            raise ValueError(f"outages must be one of {', '.join(OUTAGES)}")
        if self.event is not None and (self.event < 0 or self.event_seconds < RAID_S):
            raise ValueError(f"an event begins after 1970, and lasts for at least {RAID_S} s")
        if self.event is not None and (self.room_count < EVENT_ROOMS or self.raider_count < 2):
            raise ValueError(f"an event needs at least {EVENT_ROOMS} rooms and 2 raiders")

    @property
    def room_count(self) -> int:
        return max(1, self.users // 50) if self.rooms is None else self.rooms

    @property
    def group_count(self) -> int:
        return min(36, self.users // 100) if self.groups is None else self.groups

    @property
    def raider_count(self) -> int:
        return self.users // 20 if self.raiders is None else self.raiders

    @property
    def event_span(self) -> range:
        return range(0) if self.event is None else range(self.event, self.event + self.event_seconds)


@dataclass(frozen=True)
class Preset:
    scenario: Scenario
    seconds: int = PERIOD_S


PRESETS = {
    "default": Preset(Scenario()),
    "lanternet": Preset(Scenario(users=2_000_000, relays=400)),
    "live-event": Preset(Scenario(users=2_000_000, relays=400, event=DEFAULT_START)),
    "no-groups": Preset(Scenario(groups=0)),
    "netsplits": Preset(Scenario(outages="heavy")),
    "many-groups": Preset(
        Scenario(
            users=30_000,
            groups=120,
            kinds=("lockstep", "farm", "raid", "rotating", "flood", "chatty", "copy-paste"),
            sizes=(20, 50, 12, 30, 16),
        )
    ),
    "one-room": Preset(
        Scenario(users=30, rooms=1, messages=0, groups=4, kinds=("conversation",), sizes=(8, 7), decoys=False)
    ),
    "slow-campaign": Preset(Scenario(users=2_000, groups=2, kinds=("slow",), sizes=(20, 30)), seconds=6 * 3600),
    "bots-only": Preset(Scenario(users=300, messages=0, groups=3, kinds=("scripted",), sizes=(12, 20), decoys=False)),
}
