"""Asks whose account a speaker has, while the server has withdrawn the tag that says so.

Other listeners send those messages under the account. This one sends them under the mask at once, and later an alias
that gives the mask to the account, so that the copies count once.
"""

import math
import time

from irctokens.line import Line, build

from shoal.client.feeds.irc.speakers import RENEW_S, Speaker, Speakers

ASK_EVERY_S = 2.0  # beside its other requests, this keeps within servers' flood limits


class AccountQuestions:
    def __init__(self, speakers: Speakers) -> None:
        self._speakers = speakers
        self._first_said: dict[Speaker, dict[tuple[str, float], float]] = {}  # under each mask, in each quarter hour
        self._waiting: dict[Speaker, str] = {}  # with the nick as the server spells it
        self._asked_at = -math.inf

    def spoke_untold(self, speaker: Speaker, nick: str, ts: float) -> None:
        self._first_said.setdefault(speaker, {}).setdefault((speaker.mask, ts // RENEW_S), ts)
        self._waiting[speaker] = nick

    def renamed(self, speaker: Speaker | None, nick: str) -> None:
        if speaker in self._first_said:
            self._waiting[speaker] = nick

    def next_request(self) -> Line | None:
        while self._waiting and time.monotonic() >= self._asked_at + ASK_EVERY_S:
            nick = self._waiting.pop(speaker := next(iter(self._waiting)))
            if self._speakers.named(speaker.nick) is speaker:
                self._asked_at = time.monotonic()
                return build("WHOIS", [nick])
            self._first_said.pop(speaker, None)
        return None

    def is_logged_in(self, nick: str, account: str) -> None:
        if (speaker := self._speakers.named(nick)) and (said := self._first_said.pop(speaker, None)):
            speaker.account = account
            for (mask, _), ts in said.items():
                self._speakers.give_to_account(mask, account, ts)

    def answer_ends(self, nick: str) -> None:
        """What they said with no account stays so, even if they log in later."""
        if speaker := self._speakers.named(nick):
            self._first_said.pop(speaker, None)
            self._waiting.pop(speaker, None)
