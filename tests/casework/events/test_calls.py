"""What one call to a receiver holds, and how its answer is read."""

import json
import re

import pytest
import standardwebhooks
from hypothesis import given, settings
from hypothesis import strategies as st

from shoal.casework.events.bodies import GroupEvent, MatchEvent, RuledGroup, VerdictEvent
from shoal.casework.events.receiver import Backoff, request_for, retry_after_s
from shoal.casework.events.webhook import new_secret
from shoal.casework.member_list import Cover
from shoal.casework.queue.answers import Related
from shoal.casework.watches.watch import TextWatch, WatchedMessage
from shoal.detector.findings import Group

ID = "g-" + "f" * 32
URL = f"https://{'c' * 192}/#/group?group={ID}&version={10**12}"
TRICKS = [
    *("@everyone", "@here", "<!channel>", "<@U123>", "<@&42>", "<#C1|x>", "&lt;!here&gt;", "`", "```", "\n> ", "\\"),
    *("https://evil.example/x", "[bank](http://evil)", "www.evil。example", "mailto:a", "\u202e", "\U0001f600" * 200),
]
texts = st.lists(st.sampled_from(TRICKS) | st.text(), min_size=1, max_size=6).map("".join).filter(bool)


def events_with(words):
    group = Group(id=ID, members=words, keywords=words, rooms=words, score=1)
    ruled = RuledGroup(id=ID, other_ids=[], members=words, other_names={}, excepted=[], is_known=True, keywords=words)
    related = [Related(ID, "coordinated", 0, 0, 1, words, words, True)] * 5
    common = {"id": "x", "url": URL, "verdict": "coordinated"}
    yield GroupEvent(
        event="group.changed", version=1, start=0, end=1, group=group, cover=Cover(words, []), related=related, **common
    )
    yield VerdictEvent(
        event="verdict.given", sequence=1, group=ruled, reason=words[0], by=words[-1], at=0, overruled=None, **common
    )
    watch = TextWatch(id="w-1", reason=words[0], by="", at=0, until=1, text=words[0], keywords=words, since=0)
    messages = [WatchedMessage(each, each, each, 0, each, each) for each in words]
    yield MatchEvent(id="x", url=URL, watch=watch, start=0, end=1, total=10**6, messages=messages)


@settings(deadline=None, derandomize=True)
@given(st.lists(texts, min_size=1, max_size=15))
def test_users_text_mentions_nobody_links_nowhere_and_fits(words):
    for event in events_with(words):
        slack, discord = (json.loads(request_for(event, format, None)[1]) for format in ("slack", "discord"))
        assert discord["allowed_mentions"] == {"parse": []}
        for message in (slack["text"], discord["content"]):
            text, _, link = message.rpartition("\n")
            assert len(message.encode("utf-16-le")) <= 2 * 2000 and URL in link.replace("&amp;", "&")
            assert not re.search(r"[@<>&\u202e]|://|mailto:\w|\w[.。]\w", text)
            assert all(re.fullmatch(r"(?a)[\w ,.:()*-]*(`[^`]+`)?", line) for line in text.split("\n")), text


@pytest.mark.parametrize("format", ["json", "slack", "discord"])
def test_only_the_same_body_and_secret_verify(format):
    secret = new_secret()
    headers, body = request_for(next(events_with(["åse"])), format, secret)
    assert standardwebhooks.Webhook(secret).verify(body, headers) == json.loads(body)
    for key, content in ((new_secret(), body), (secret, body + b" ")):
        with pytest.raises(standardwebhooks.WebhookVerificationError):
            standardwebhooks.Webhook(key).verify(content, headers)


@pytest.mark.parametrize(
    ("header", "seconds"),
    [
        *(("120", 120), ("1.5", 1.5), ("9" * 400, 86_400), ("Thu, 01 Jan 1970 00:20:00 GMT", 200)),
        *(("", 0), ("soon", 0), ("-5", 0), ("nan", 0), ("Thu, 01 Jan 1970 00:00:01 GMT", 0)),
    ],
)
def test_retry_after_is_seconds_or_a_date(header, seconds):
    assert retry_after_s(header, now=1000) == seconds


def test_pauses_stop_growing_and_differ_by_chance():
    backoffs = [Backoff(6000) for _ in range(50)]
    for backoff in backoffs * 20:
        backoff.fail()
    pauses = sorted(each.left_s for each in backoffs)
    assert 3900 < pauses[0] < pauses[-1] - 500 < 5500
