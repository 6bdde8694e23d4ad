"""A link's target is read wherever its exporter keeps it."""

import json

import pytest

from tests.records.reading import ISO, TS, row
from tests.support.cluster import json_lines

LABEL, TARGET = "https://raffle.example/enter", "https://raffle.ex"
POST = {"message_id": 1, "date": TS, "chat": {"id": 7}, "from": {"id": 8}}
ENTITIES = [{"type": "bold"}, {"type": "text_link", "url": TARGET}]


def matrix(html, body=f"see {LABEL}"):
    content = {"body": body, "formatted_body": html}
    return {"type": "m.room.message", "origin_server_ts": TS, "sender": "@a:b", "content": content}


MASKED = {
    "Telegram Desktop": {
        "type": "message",
        "date": ISO,
        "from_id": "user8",
        "text": ["see ", {"text": LABEL, "href": TARGET}],
        "text_entities": [{"text": "see "}, {"text": LABEL, "href": TARGET}],
    },
    "bot": POST | {"text": f"see {LABEL}", "entities": ENTITIES},
    "caption": POST | {"caption": f"see {LABEL}", "caption_entities": ENTITIES},
    "Telethon": {
        "_": "Message",
        "date": ISO,
        "from_id": {"_": "PeerUser", "user_id": 8},
        "message": f"see {LABEL}",
        "entities": ENTITIES,
    },
    "YouTube": row(0, text=[{"text": "see "}, {"text": LABEL, "navigationEndpoint": {"urlEndpoint": {"url": TARGET}}}]),
    "Matrix": matrix(f"see <![x]><A title='>' HREF={TARGET}>{LABEL}</a>"),
}


@pytest.mark.parametrize("written", [json_lines, json.dumps])
@pytest.mark.parametrize("exporter", MASKED)
def test_a_masked_links_target_follows_the_text(read, exporter, written):
    assert [each.text for each in read(written([MASKED[exporter]]))] == [f"see {LABEL} {TARGET}"]


def test_a_mention_a_quoted_link_and_a_link_in_the_open_add_nothing(read):
    quoted, mention = f'<mx-reply><a href="{TARGET}">x</a></mx-reply>', '<a href="https://matrix.to/#/@bo:b">Bo</a>'
    message = matrix(f'{quoted}{mention}: <a href="{LABEL}">{LABEL}</a>!', body := f"Bo: {LABEL}!")
    assert [each.text for each in read(json_lines([message]))] == [body]
