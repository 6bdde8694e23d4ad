"""The ways in which planted groups and innocent crowds behave."""

from dataclasses import dataclass
from typing import Literal

PERIOD_S = 900
MOST_KEYWORDS = 10
WHOLE_MESSAGE = 1000


@dataclass(frozen=True)
class Style:
    """A period has `beats` turns. A member joins a turn with chance `turnout`, and then sends `repeats` messages
    within `spread_s`. A message is `says` words from a pool of `pool`, among at most `filler` words of ordinary chat.
    """

    beats: int = 8
    spread_s: int = 6
    turnout: float = 1.0
    repeats: int = 1
    words: Literal["rare", "ordinary", "cheers", "nickname", "none"] = "rare"
    pool: int = 5
    says: int = 3
    filler: int = 4
    rotates: bool = False  # a new pool for every turn
    verbatim: bool = False  # the pool, in order, is the whole text
    where: Literal["home", "one room", "anywhere"] = "home"
    chats: bool = False  # members also take part in ordinary chat
    twin_shares: Literal["members", "words", "times"] | None = None  # such groups are planted in pairs

    def difficulty(self, size: int) -> Literal["plain", "hard"]:
        """Decided by how a group behaves, never by whether a detector finds it."""
        small = size < 8
        no_words_of_its_own = self.words != "rare"
        often_absent = self.turnout < 2 / 3
        loose_and_sparse = self.spread_s > 60 and self.beats * self.repeats < 12
        return "hard" if small or no_words_of_its_own or often_absent or loose_and_sparse else "plain"


EVERYDAY_KINDS = {
    "lockstep": Style(),
    "farm": Style(beats=1, spread_s=PERIOD_S, repeats=24, pool=8, says=4, filler=2),
    "raid": Style(beats=1, spread_s=60, repeats=8, where="one room"),
    "rotating": Style(spread_s=10, pool=3, rotates=True),
    "flood": Style(beats=1, spread_s=15, repeats=2, pool=9, verbatim=True, where="one room"),
    "chatty": Style(spread_s=10, filler=WHOLE_MESSAGE, chats=True),
    "loose": Style(beats=6, spread_s=100, pool=6, chats=True),
    "ordinary-words": Style(spread_s=10, words="ordinary", pool=6, says=4, chats=True),
    "skipping": Style(beats=10, spread_s=10, turnout=0.5, chats=True),
    "copy-paste": Style(beats=5, spread_s=30, turnout=0.9, pool=8, rotates=True, verbatim=True, where="anywhere"),
    "overlapping": Style(chats=True, twin_shares="members"),
    "same-words": Style(beats=6, twin_shares="words"),
    "same-times": Style(beats=6, twin_shares="times"),
    "words-only": Style(beats=1, spread_s=PERIOD_S, repeats=6, chats=True),
    "times-only": Style(beats=14, spread_s=3, words="none", filler=WHOLE_MESSAGE, chats=True),
}

KINDS = EVERYDAY_KINDS | {
    "scripted": Style(beats=10, spread_s=1, pool=6, verbatim=True, where="one room"),
    "conversation": Style(beats=8, spread_s=60, repeats=3, pool=12, says=4, filler=1),
    "slow": Style(beats=1, spread_s=PERIOD_S, turnout=0.25, pool=6, says=2, filler=WHOLE_MESSAGE, chats=True),
}


@dataclass(frozen=True)
class Crowd:
    """A decoy of `share` of all users, but of `least` to `most` people. With "one room", they are its regulars."""

    style: Style
    share: float
    least: int
    most: int


DECOYS = {
    "news": Crowd(Style(beats=1, spread_s=75, pool=4, says=2, filler=WHOLE_MESSAGE), 0.03, 20, 20_000),
    "cheering": Crowd(
        Style(beats=3, spread_s=15, turnout=0.45, words="cheers", pool=4, says=1, filler=0, where="one room"),
        share=0.02,
        least=20,
        most=5_000,
    ),
    "busy-room": Crowd(
        Style(beats=1, spread_s=400, repeats=10, words="none", filler=WHOLE_MESSAGE, where="one room"), 0.005, 12, 300
    ),
    "one-nickname": Crowd(
        Style(beats=1, spread_s=180, repeats=2, words="nickname", pool=1, says=1, filler=12, where="one room"),
        share=0.003,
        least=12,
        most=60,
    ),
    "lone-spammer": Crowd(Style(beats=1, spread_s=300, repeats=150, pool=8, verbatim=True, where="anywhere"), 0, 1, 1),
    "backlog": Crowd(Style(beats=1, spread_s=2, repeats=4, words="none", filler=WHOLE_MESSAGE), 0.01, 15, 1_000),
}
