"""Every route with every role, and the text that each answer has."""

from urllib.parse import urlencode

from tests.access.test_private_text import PRIVATE, ROOMS, family
from tests.node.test_openapi import OPERATIONS, examples
from tests.support.cluster import call, rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, bots, chatter, sighting
from tests.support.shift import group_of
from tests.support.traces import unpacked

OF_USERS = b"bot0x", b"pitch0", b"relative", b"nurse", b"#family", b"loner", b"xylograph"
FORBIDDEN = {None: OF_USERS, "revoked": OF_USERS, "relay": OF_USERS, "metrics": OF_USERS}
FORBIDDEN["analyst"] = PRIVATE, b"xylograph"


def test_no_answer_has_text_that_its_role_may_not_see():
    with rig(4, clock=START) as cluster:
        where = "--cluster", cluster.directory
        watch = cluster.call("POST", "/v1/watches", {"text": "nine", "reason": "odd"}).json()["id"]
        lone = sighting("lone", START + 400, "loner", "my xylograph at nine", "#room1")
        cluster.save([*chatter(200), *bots(1), *family(), lone, lone | {"ts": "xylograph"}])
        cluster.close_through(END)
        cluster.latest()
        talk = group_of(cluster.query(START, END, rooms=ROOMS), "relative0")["id"]
        source = urlencode({"from": START, "to": END, "room": ROOMS}, doseq=True)
        assert cluster.call("PUT", f"/v1/verdicts/{talk}?{source}", {"verdict": "watch", "reason": "x"}).status == 200
        tokens = cluster.local.tokens | {
            name: shoal_json("token", "add", name, "--role", role, *where)["token"]
            for name, role in (("investigator", "investigator"), ("revoked", "admin"))
        }
        shoal("token", "revoke", "revoked", *where)
        wait_for(lambda: call(cluster.url("n0"), "GET", "/v1/me", token=tokens["revoked"]).status == 401, "a refusal")
        (places, given), shown = examples(cluster), set()
        given["readPersonEvidence"] = "?name=relative0", None

        for (method, path), operation in sorted(OPERATIONS.items(), key=lambda item: item[0][0] == "DELETE"):
            query, body = given.get(operation["operationId"], ("", None))
            usual, of_talk = (path.format(**places | more) for more in ({"watch": watch}, {"group": talk}))
            asks = [(usual + query, body), (f"{of_talk}?{source}", body), (f"{of_talk}?{source}&group={talk}", body)]
            if isinstance(body, dict) and (aimed := {"rooms": ROOMS, "like": talk}).keys() & body.keys():
                asks += [(address, {key: aimed.get(key, body[key]) for key in body}) for address, _ in asks]
            for role in (*FORBIDDEN, "investigator", *["admin"] * (method == "GET")):
                for address, content in asks:
                    answer = call(cluster.url("n0"), method, address, token=tokens.get(role), body=content)
                    text = (str(answer.headers).encode() + unpacked(answer.body)).lower()
                    shown |= {(role, method, path, word) for word in (*OF_USERS, PRIVATE) if word in text}

        assert {each for each in shown if each[3] in FORBIDDEN.get(each[0], ())} == set()
        assert {word for role, _, _, word in shown if role == "investigator"} == {*OF_USERS, PRIVATE}
        assert ("analyst", "GET", "/v1/evidence", b"pitch0") in shown
        assert ("admin", "GET", "/v1/messages", b"xylograph") in shown
