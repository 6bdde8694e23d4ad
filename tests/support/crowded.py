"""Uneven talk in one vocabulary, beside crews of any number and size that post as often as one likes."""

import random
from itertools import count

from shoal.records.record import Message, encode
from shoal.records.table import Table
from tests.support.chat import START

_SYLLABLES = [first + second for first in "bdfgklmnrt" for second in "aeio"]


def word(number):
    return "".join(_SYLLABLES[number // 40**place % 40] for place in range(4))


class Crowded:
    """Most of the talk falls in a busy stretch of two minutes. `crews` has each crew's accounts."""

    def __init__(self, seed, messages):
        self.random, self.crews, self._messages = (draw := random.Random(seed)), [], []
        self._unused = count(100_000)
        busy = draw.uniform(0, 780)
        for _ in range(messages):
            second = busy + draw.uniform(0, 120) if draw.random() < 0.7 else draw.uniform(0, 900)
            text = self._sentence()
            self._say(f"talker{self._zipf(6 * messages)}", second, text)

    def add_crew(self, accounts, posts, words=5, in_waves=True, room=None, junk=0, chat=0):
        """Its text has so many `words`, a link and `junk` words. After each post, an account sends `chat` lines."""
        number, draw = len(self.crews), self.random
        text = [word(1_000_000 + 1000 * number + place) for place in range(words)]
        text.append(f"https://{word(50_000 + number)}.example/claim")
        self.crews.append(crew := [f"crew{number}bot{each}" for each in range(accounts)])
        for post in range(posts):
            wave = 880 * (post + draw.uniform(0, 0.6)) / posts
            for user in crew:
                second = wave + draw.uniform(0, 18) if in_waves else draw.uniform(0, 900)
                self._say(user, second, " ".join(text + [self._new_word() for _ in range(junk)]), room)
                for _ in range(chat):
                    self._say(user, draw.uniform(0, 900), self._sentence(), room)

    def table(self):
        return Table.of(list(map(encode, self._messages)))

    def _sentence(self):
        return " ".join([*(word(self._zipf(4000)) for _ in range(self.random.randint(3, 8))), self._new_word()])

    def _new_word(self):
        return word(next(self._unused))

    def _zipf(self, most):
        return int(most ** self.random.random())

    def _say(self, user, second, text, room=None):
        room = room or f"#room{self._zipf(30)}"
        self._messages.append(Message(user, str(len(self._messages)), START + second, room, text))
