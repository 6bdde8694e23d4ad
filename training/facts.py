"""Attacks that share facts and few words, and the innocent crowds that look most like them.

Each kind draws its size, pace and other habits afresh. They are for measuring and testing: nothing is fitted to them.
"""

import json
from collections.abc import Callable

from training.stage import PERIOD_S, Stage

HOUR_S, DAY_S = 3600, 86_400


class Scene:
    """A stage whose records can have facts. Ordinary people have them too, so that having one gives nothing away."""

    def __init__(self, stage: Stage) -> None:
        self.stage, self.rng, self.start = stage, stage.rng, stage.question.start
        self.created, self.network = dict[str, float](), dict[str, str]()
        self.casts = dict[str, set[str]]()
        self._cast, self._records = set[str](), list[dict[str, object]]()
        self._networks, self._stickers = [self.tag() for _ in range(300)], [self.tag() for _ in range(40)]
        self._tags_every_message = stage.chance(0.3)
        self._large_rooms = sorted(stage.present, key=lambda room: (len(stage.present[room]), room))
        first = dict[tuple[str, str], float]()
        for ts, room, user, text in sorted(stage.lines):
            first.setdefault((room, user), ts - self.start)
            self.post(ts - self.start, room, user, text, *([self.picture()] if stage.chance(0.01) else []))
        for (room, user), second in first.items():
            if stage.chance(0.2):
                self.join(second - stage.between(5, 300), room, user)

    def write(self, kind: str) -> None:
        self._cast = self.casts[kind] = set()
        KINDS[kind](self)

    def records(self, without: tuple[str, ...] = ()) -> list[dict[str, object]]:
        kept = (each for each in self._records if "text" in each or "kind" not in without)
        return [{name: value for name, value in each.items() if name not in without} for each in kept]

    def lines(self, without: tuple[str, ...] = ()) -> bytes:
        return "".join(json.dumps(each) + "\n" for each in self.records(without)).encode()

    def post(self, second: float, room: str, user: str, text: str, *tags: str, via: str = "") -> None:
        every = [*tags, self._network_of(user)] if self._tags_every_message else list(tags)
        self._add(second, room, user, {"text": text, "tags": every, "via": via})

    def join(self, second: float, room: str, user: str, kind: str = "join", via: str = "") -> None:
        self._add(second, room, user, {"kind": kind, "tags": [self._network_of(user)], "via": via})

    def _add(self, second: float, room: str, user: str, fields: dict[str, object]) -> None:
        if not 0 <= second < PERIOD_S:
            return
        age = self.stage.between(600, DAY_S) if self.stage.chance(0.05) else self.stage.between(DAY_S, 3000 * DAY_S)
        made = int(self.created.setdefault(user, self.start - age))
        record = {"id": f"m{len(self._records)}", "ts": round(self.start + second, 3), "room": room, "user": user}
        given = {name: value for name, value in fields.items() if value or name == "text"}
        self._records.append(record | {"relay": "r0", "created": made} | given)
        self._cast.add(user)

    def _network_of(self, user: str) -> str:
        return self.network.setdefault(user, self.stage.zipf(self._networks) if self.stage.chance(0.5) else self.tag())

    def tag(self) -> str:
        return f"tag:{self.rng.getrandbits(48):012x}"

    def picture(self) -> str:
        return self.stage.zipf(self._stickers) if self.stage.chance(0.3) else self.tag()

    def accounts(self, low: int, high: int) -> list[str]:
        return self.stage.newcomers(self.stage.count(low, high))

    def batch(self, low: int, high: int, age_s: float | None = None) -> list[str]:
        """Accounts that were made within an hour."""
        users, last = self.accounts(low, high), self.start - (age_s or self.stage.between(2 * DAY_S, 2000 * DAY_S))
        self.created.update((user, last - self.rng.uniform(0, HOUR_S)) for user in users)
        return users

    def behind(self, users: list[str], networks: int) -> list[str]:
        tags = [self.tag() for _ in range(networks)]
        self.network.update((user, tags[at % networks]) for at, user in enumerate(users))
        return users

    def room(self) -> str:
        """A large one that no other kind has taken."""
        return self._large_rooms.pop() if len(self._large_rooms) > 1 else self._large_rooms[0]

    def rooms(self, count: int) -> list[str]:
        return self.rng.sample(sorted(self.stage.present), count)

    def burst(self, users: list[str], shortest_s: float, longest_s: float) -> list[tuple[float, str]]:
        lasts_s = self.stage.between(shortest_s, longest_s)
        first = self.rng.uniform(45, PERIOD_S - lasts_s - 45)
        return [(first + self.rng.uniform(0, lasts_s), user) for user in users]

    def sentence(self, *words: str) -> str:
        said = [*self.stage.sentence(self.rng.randint(4, 10), 0.03), *words]
        return " ".join(self.rng.sample(said, len(said)))

    def code(self, length: int) -> str:
        return "".join(self.rng.choices("ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz23456789", k=length))

    def visits(self, user: str, rooms: int, gap_s: float, text: Callable[[], str], *tags: str) -> None:
        second = self.rng.uniform(0, max(PERIOD_S - 1.3 * rooms * gap_s, 1))
        for room in self.rooms(rooms):
            self.post(second := second + gap_s * self.rng.uniform(0.7, 1.3), room, user, text(), *tags)


KINDS = dict[str, Callable[[Scene], None]]()
ATTACKS = set[str]()


def crowd(write: Callable[[Scene], None]) -> Callable[[Scene], None]:
    KINDS[write.__name__] = write
    return write


def attack(write: Callable[[Scene], None]) -> Callable[[Scene], None]:
    ATTACKS.add(write.__name__)
    return crowd(write)


@attack
def picture_blast(scene: Scene) -> None:
    """Stolen accounts each post one picture in several rooms within seconds."""
    picture, rooms, gap_s = scene.tag(), scene.rng.randint(4, 8), scene.stage.between(0.3, 2)
    for user in scene.stage.regulars(scene.stage.count(6, 40)):
        scene.visits(user, rooms, gap_s, str, picture)


@attack
def picture_tour(scene: Scene) -> None:
    """The same, at a person's pace."""
    picture, rooms, gap_s = scene.tag(), scene.rng.randint(5, 10), scene.stage.between(10, 60)
    for user in scene.stage.regulars(scene.stage.count(8, 40)):
        scene.visits(user, rooms, gap_s, str, picture)


@attack
def upload_blast(scene: Scene) -> None:
    """Stolen accounts post a new upload's link in each of several rooms within seconds."""
    host, rooms, gap_s = scene.stage.coined(), scene.rng.randint(4, 8), scene.stage.between(0.3, 2)
    for user in scene.stage.regulars(scene.stage.count(6, 40)):
        scene.visits(user, rooms, gap_s, lambda: f"https://{host}.example/u/{scene.code(12)}.png")


@attack
def own_invitations(scene: Scene) -> None:
    """Each account takes a link of its own to a few rooms, in ever new sentences. All the links have one shape."""
    shape = scene.rng.choice(["chat.example/invite/{code}", "{host}.example/bonus", "{host}.pages.example/r/{code}"])
    for user in scene.accounts(10, 80):
        link = "https://" + shape.format(code=scene.code(9), host=scene.stage.coined())
        scene.visits(user, scene.rng.randint(2, 4), 100, lambda link=link: scene.sentence(link))  # type: ignore[misc]


@attack
def own_sites(scene: Scene) -> None:
    """The same, but the links have nothing in common."""
    for user in scene.accounts(10, 80):
        link = f"https://{scene.stage.coined()}.example/{scene.stage.coined()}"
        scene.visits(user, scene.rng.randint(2, 4), 100, lambda link=link: scene.sentence(link))  # type: ignore[misc]


@attack
def batch_of_visitors(scene: Scene) -> None:
    """Accounts that were made together each leave unrelated sentences in a few rooms."""
    for user in scene.batch(12, 100):
        scene.visits(user, scene.rng.randint(2, 5), 80, scene.sentence)


@attack
def batch_with_a_picture(scene: Scene) -> None:
    """Accounts that were made together each post one picture once."""
    picture = scene.tag()
    for user in scene.batch(12, 100):
        scene.visits(user, 1, 1, str, picture)


@attack
def puppets_of_one_network(scene: Scene) -> None:
    """Accounts of one address join a few rooms each, and leave an unrelated sentence there."""
    for user in scene.behind(scene.accounts(10, 60), 1):
        for room in scene.rooms(scene.rng.randint(2, 4)):
            scene.join(second := scene.rng.uniform(0, 850), room, user)
            scene.post(second + scene.rng.uniform(2, 30), room, user, scene.sentence())


def _join_flood(scene: Scene, users: list[str]) -> None:
    room = scene.room()
    for second, user in scene.burst(users, 5, min(len(users) / 4, 90)):
        scene.join(second, room, user)


@attack
def joins_of_a_batch(scene: Scene) -> None:
    """Old accounts that were made together join one room."""
    _join_flood(scene, scene.batch(30, 600))


@attack
def joins_of_new_accounts(scene: Scene) -> None:
    """Accounts of the last few hours join one room."""
    _join_flood(scene, scene.batch(80, 600, scene.stage.between(300, 6 * HOUR_S)))


@attack
def joins_through_proxies(scene: Scene) -> None:
    """Accounts of any age join one room from a few networks."""
    _join_flood(scene, scene.behind(scene.accounts(100, 600), scene.rng.randint(3, 12)))


@attack
def joins_from_one_network(scene: Scene) -> None:
    """The same from one, as a hall would."""
    _join_flood(scene, scene.behind(scene.accounts(30, 600), 1))


@attack
def plain_join_flood(scene: Scene) -> None:
    """Accounts with nothing in common join one room."""
    _join_flood(scene, scene.accounts(30, 600))


def _address(scene: Scene, users: list[str]) -> None:
    room, name = scene.room(), scene.stage.coined()
    for second, user in scene.burst(users, 20, 100):
        scene.post(second, room, user, scene.sentence(name))


@attack
def varied_raid(scene: Scene) -> None:
    """Strangers each address one person once, in words of their own."""
    _address(scene, scene.accounts(20, 120))


@attack
def varied_raid_of_a_batch(scene: Scene) -> None:
    """The same, from accounts that were made together."""
    _address(scene, scene.batch(20, 120))


@attack
def gibberish(scene: Scene) -> None:
    """Strangers flood one room with random letters."""
    room, lasts_s = scene.room(), scene.stage.between(10, 300)
    for second, user in scene.burst(scene.accounts(25, 200), 10, 40):
        for later in (0, *(scene.rng.uniform(0, lasts_s) for _ in range(scene.rng.randint(2, 8)))):
            scene.post(second + later, room, user, " ".join(scene.stage.junk() for _ in range(scene.rng.randint(2, 7))))


@crowd
def well_wishers(scene: Scene) -> None:
    _address(scene, scene.accounts(20, 120))


@crowd
def audience(scene: Scene) -> None:
    """They follow an announcement. Most are customers of their own country's providers, and some signed up that day."""
    room, first, new = scene.room(), scene.rng.uniform(45, 600), scene.rng.uniform(0, 0.7)
    providers, pace_s = [scene.tag() for _ in range(scene.stage.count(5, 200))], scene.stage.between(8, 60)
    for user in scene.accounts(50, 1500):
        scene.network[user] = scene.stage.zipf(providers) if scene.stage.chance(0.75) else scene.tag()
        if scene.stage.chance(new):
            scene.created[user] = scene.start - scene.stage.between(60, DAY_S)
        scene.join(second := first + pace_s * scene.rng.lognormvariate(0, 0.7), room, user)
        if scene.stage.chance(0.2):
            scene.post(second + scene.stage.between(5, 200), room, user, " ".join(scene.stage.talk()))


@crowd
def sign_ups(scene: Scene) -> None:
    """Everybody makes an account in order to come."""
    room = scene.room()
    for second, user in scene.burst(scene.accounts(50, 1000), 30, 200):
        scene.created[user] = scene.start + second - scene.stage.between(3, 200)
        scene.join(second, room, user)


@crowd
def school_class(scene: Scene) -> None:
    """They signed up at the start of the lesson, and have one address."""
    room = scene.room()
    for second, user in scene.burst(scene.behind(scene.batch(15, 38, 120), 1), 20, 120):
        scene.join(second, room, user)
        scene.post(second + scene.stage.between(5, 60), room, user, scene.sentence())


@crowd
def old_class(scene: Scene) -> None:
    """They signed up together long ago, and meet to talk."""
    room = scene.room()
    for second, user in scene.burst(scene.behind(scene.batch(15, 38), 1), 20, 120):
        scene.join(second, room, user)
        for _ in range(scene.stage.about(4)):
            scene.post(scene.rng.uniform(second, PERIOD_S), room, user, " ".join(scene.stage.talk()))


@crowd
def netsplit(scene: Scene) -> None:
    """A few bouncers drop and bring their users back to several rooms each. The parts may be before the range."""
    rooms, away_s = scene.rooms(4), scene.stage.between(20, 1000)
    for second, user in scene.burst(scene.behind(scene.accounts(40, 400), scene.rng.randint(1, 4)), 2, 10):
        for room in scene.rng.sample(rooms, scene.rng.randint(1, 4)):
            scene.join(second - away_s, room, user, "part")
            scene.join(second, room, user)


@crowd
def bridge_returns(scene: Scene) -> None:
    """A bridge made its people's accounts all at once, and delivers their backlog from its own address."""
    rooms = scene.rooms(3)
    for second, user in scene.burst(scene.behind(scene.batch(20, 200), 1), 2, 5):
        for room in scene.rng.sample(rooms, scene.rng.randint(1, 3)):
            scene.join(second, room, user, via="bridge")
            scene.post(second + 1, room, user, " ".join(scene.stage.talk()), via="bridge")


@crowd
def meme(scene: Scene) -> None:
    """Regulars pass on one picture, some of them in two or three rooms."""
    picture = scene.tag()
    for user in scene.stage.regulars(scene.stage.count(15, 150)):
        scene.visits(user, scene.rng.choice([1, 1, 1, 2, 2, 3]), 30, str, picture)


@crowd
def sticker_wave(scene: Scene) -> None:
    """Lurkers answer something with one of their room's stickers."""
    room, stickers = scene.room(), [scene.tag() for _ in range(scene.rng.randint(1, 6))]
    for second, user in scene.burst(scene.accounts(30, 400), 10, 40):
        scene.post(second, room, user, "", scene.rng.choice(stickers))


@crowd
def askers_with_pastes(scene: Scene) -> None:
    """People show their errors on one site. Some ask in two rooms, and regulars use the site too."""
    site, count = scene.stage.coined(), scene.stage.count(10, 100)
    for user in scene.stage.newcomers(count) + scene.stage.regulars(count):
        question = scene.sentence(f"https://{site}.example/{scene.code(8)}")
        scene.visits(user, scene.rng.choice([1, 2, 2]), 60, question.strip)


@crowd
def portfolios(scene: Scene) -> None:
    """People show a page of their own site in two rooms."""
    for user in scene.accounts(10, 40):
        page = scene.rng.choice(["", "", "", "about", "blog", "demo", scene.stage.coined(), scene.stage.coined()])
        scene.visits(user, 2, 100, scene.sentence(f"https://{scene.stage.coined()}.example/{page}").strip)


@crowd
def foreign_visitors(scene: Scene) -> None:
    """They come together, and speak a language that nobody else does."""
    room, language = scene.room(), [scene.stage.coined() for _ in range(20_000)]
    for second, user in scene.burst(scene.accounts(15, 100), 20, 90):
        for _ in range(scene.rng.randint(1, 3)):
            text = " ".join(scene.stage.zipf(language) for _ in range(scene.rng.randint(2, 8)))
            scene.post(second + scene.rng.uniform(0, 40), room, user, text)


@crowd
def code_swap(scene: Scene) -> None:
    """Players are asked for their friend codes."""
    room = scene.room()
    for second, user in scene.burst(scene.accounts(20, 200), 20, 90):
        scene.post(second, room, user, " ".join(scene.code(5) for _ in range(3)))


@crowd
def audience_moves(scene: Scene) -> None:
    """A stream ends, and sends its viewers to another. They say a few words in both."""
    old, new = scene.room(), scene.room()
    for second, user in scene.burst(scene.accounts(20, 400), 15, 40):
        scene.post(second - scene.rng.uniform(10, 40), old, user, " ".join(scene.stage.talk(most=5)))
        scene.post(second, new, user, " ".join(scene.stage.talk(most=5)))


@crowd
def newcomers_look_around(scene: Scene) -> None:
    """People who have just signed up say something in a few rooms."""
    for user in scene.batch(20, 150, 60):
        scene.visits(user, scene.rng.choice([1, 2, 2, 3, 4]), 60, scene.sentence)
