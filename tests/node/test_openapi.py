"""The OpenAPI description, against the routes and what they really answer."""

import json
from pathlib import Path

import jsonschema
import openapi_spec_validator
import pytest

from shoal.node import assembly
from shoal.node.http import openapi
from shoal.node.rpc.dialler import PATH
from tests.support.cluster import call, json_lines, rig, shoal_json
from tests.support.provider import providing
from tests.support.scripted import END, START, sighting
from tests.support.shift import run_two_periods

DOCUMENT = json.loads(json.dumps(openapi.document()))
OPERATIONS = {(method.upper(), path): each for path, item in DOCUMENT["paths"].items() for method, each in item.items()}


@pytest.fixture(scope="module")
def cluster():
    with rig(4, clock=float(START)) as cluster:
        run_two_periods(cluster)
        yield cluster


@pytest.fixture
def provider():
    with providing() as provider:
        yield provider


def examples(cluster):
    """For each call, the end of its address and its body. The order lets later answers hold earlier changes."""
    result, span = cluster.latest(), f"?from={START}&to={END}"
    group, window = result["groups"][0], result["coverage"]["windows"][0]
    places = {"version": 1, "group": group["id"], "digest": window["digest"], "name": "n3", "file": "main.js"}
    seen = {"id": group["id"], "version": 1, "seen": 0, "fingerprint": ""}
    places |= {"token": "ana", "webhook": "ab"}
    rule, watch = {"like": group["id"], "reason": "ours"}, {"text": "nine", "reason": "odd"}
    places["rule"] = cluster.call("POST", "/v1/rules", rule).json()["id"]
    places["watch"] = cluster.call("POST", "/v1/watches", watch).json()["id"]
    draft = cluster.call("POST", "/v1/made-groups/preview", {"names": ["user3"]}).json()
    places["made"] = draft["id"]
    return places, {
        "previewGroup": ("", {"names": ["user3", "loner", "relative0"]}),
        "makeGroup": ("", {"source": draft["source"], "members": ["user3"], "reason": "odd"}),
        "readLeads": (f"?name={group['members'][1]}", None),
        "addRule": ("", rule),
        "tryRule": ("", rule),
        "readQueue": ("?samples=true", None),
        "addWatch": ("", watch),
        "addToken": ("", {"role": "analyst", "sha256": "ab" * 32}),
        "revokeCertificates": ("", {"serials": ["1f"]}),
        "addWebhook": ("", {"url": cluster.url("n0") + "/hook"}),
        "saveRecords": ("", json_lines([sighting("new", END + 901), {}]).encode()),
        "sayWatermarks": ("", {"watermarks": [{"relay": "r0", "before": END + 901}]}),
        "reportHearing": ("", {"relay": "irc1", "trouble": "it is in no room"}),
        "previewVerdict": ("", {"verdict": "coordinated"}),
        "giveVerdict": ("", {"verdict": "coordinated", "reason": "odd", "newcomers": {"most": 5, "minutes": 5}}),
        "releasePerson": ("", {"name": group["members"][2], "reason": "cleared"}),
        "readPeople": (f"?name={group['members'][2]}", None),
        "readPersonEvidence": (f"?name={group['members'][2]}", None),
        "includePerson": ("", {"name": group["members"][2], "reason": "a slip"}),
        "changeAllowlist": ("", {"add": group["members"][:1], "reason": "ours"}),
        "runQuery": ("", {"from": START, "to": END, "rooms": ["#room1"]}),
        "readEvidence": (f"?group={group['id']}", None),
        "claimGroups": ("", {"groups": [group["id"]], "take_over": True}),
        "releaseGroups": ("?group=g-0", None),
        "readReach": (f"?group={group['id']}", None),
        "giveVerdicts": ("", {"verdict": "watch", "reason": "odd", "groups": [seen]}),
        "readCase": (f"?group={group['id']}", None),
        "readMemberLists": (f"?group={group['id']}", None),
        "lookUp": (f"?group={group['id']}", None),
        "searchMessages": (f"?user={group['members'][1]}", None),
        "readConversation": (f"?room=%23room1&ts={START + 400}", None),
        "readAccount": (f"?name={group['members'][1]}", None),
        "listMessages": (span, None),
        "salvage": (span, None),
        "noteSalvaged": ("", {"starts": [START]}),
        "giveUp": ("", {"give_up": END}),
        "listSeals": (span, None),
        "readBackupSeals": (f"?lane=0&closed={END // 150}", None),
        "readObject": (f"?holders={','.join(window['holders'])}", None),
        "readObjects": ("", {"digests": [window["digest"]], "lane": window["lane"]}),
        "changeSettings": ("", {"retain_s": 90_000}),
        "moveClock": ("", {"now": END + 903}),
        "erase": ("", {"name": "user7"}),
        "maskTexts": ("", {"texts": ["led by user7"], "since": 0}),
        "addNode": ("", {"name": "n3", "url": cluster.url("n3")}),
    }


def check(operation, answer):
    response = operation["responses"][str(answer.status)]
    if "$ref" in response:
        response = DOCUMENT["components"]["responses"][str(answer.status)]
    if schema := response["content"][answer.headers.get_content_type()].get("schema"):
        shapes = DOCUMENT["components"]["schemas"]
        closed = {name: shape | {"additionalProperties": False} for name, shape in shapes.items()}
        jsonschema.validate(answer.json(), schema | {"components": {"schemas": closed}})


def test_the_description_is_valid_and_has_every_route():
    openapi_spec_validator.validate(DOCUMENT)
    tables = [module.routes for name, module in vars(assembly).items() if name.startswith("api_")]
    app = assembly.web.Application()
    for routes in tables:
        app.add_routes(routes)
    served = {(route.method, route.resource.canonical) for route in app.router.routes() if route.method != "HEAD"}
    assert served - {("GET", PATH)} == set(OPERATIONS)


def test_the_file_in_the_docs_is_current():
    def bare(text):
        return json.loads(text, object_hook=lambda fields: fields | {"description": None})

    saved = (Path(__file__).parents[2] / "docs" / "openapi.json").read_text()
    assert bare(saved) == bare(json.dumps(DOCUMENT)), "run: python -m shoal.node.http.openapi > docs/openapi.json"


def test_every_call_answers_as_described_and_only_to_its_roles(cluster, provider):
    assert cluster.call("GET", "/openapi.json", role=None).json() == DOCUMENT
    places, given = examples(cluster)
    given["setSignOn"] = "", provider.settings()
    added = shoal_json("token", "add", "ivy", "--role", "investigator", "--cluster", cluster.directory)
    tokens = cluster.local.tokens | {"investigator": added["token"]}
    order = [*given, *(each["operationId"] for each in OPERATIONS.values()), "undoVerdict", "forgetCases", "drainNode"]
    last_place = {id: place for place, id in enumerate(order) if id not in given or place < len(given)}
    for (method, path), operation in sorted(OPERATIONS.items(), key=lambda item: last_place[item[1]["operationId"]]):
        query, body = given.get(operation["operationId"], ("", None))
        roles = [role for each in operation["security"] for role in each["token"]]
        for role in (None, "relay", "metrics", "analyst", "investigator", "admin"):
            answer = call(cluster.url("n0"), method, path.format(**places) + query, token=tokens.get(role), body=body)
            expected = 200 if role in roles or not roles else 403 if role else 401
            assert answer.status == expected, (method, path, role, answer.body)
            check(operation, answer)


def test_no_data_without_a_token_and_no_reading_for_relays():
    def open_to(role):
        return {call for call, each in OPERATIONS.items() if {"token": [role]} in each["security"]}

    public = {path for (_, path), each in OPERATIONS.items() if not each["security"]}
    assert public == {"/", "/console/{file}", "/healthz", "/revoked", "/openapi.json"}
    posts = {("POST", f"/v1/{path}") for path in ("records", "watermarks", "listeners")}
    assert open_to("relay") == {*posts, ("GET", "/v1/nodes")}
    assert not {path for _, path in open_to("analyst")} & {"/v1/messages", "/v1/objects/{digest}"}
