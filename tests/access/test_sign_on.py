"""Single sign-on, and tokens that expire."""

import json
import os
import time

import jwt
import msgspec
import pytest
from playwright.sync_api import expect

from shoal.access import sign_on
from shoal.access.sign_on import BadToken, SignedOn, Verifier
from shoal.access.table import AccessTable, BadChange, SignOn, Token, sha256_of
from shoal.runtime.network import RetryLater
from tests.cluster.test_backup import restored
from tests.support.browser import browser_page
from tests.support.cluster import call, rig, shoal, shoal_json, wait_for
from tests.support.crews import posting, publish
from tests.support.provider import ROLES, Provider, providing
from tests.support.scripted import START

ANA = SignedOn("sso:ana@example.org", "analyst")


@pytest.fixture
def provider():
    with providing() as provider:
        yield provider


class Checker:
    """One node's verifier, on a clock that the test moves."""

    def __init__(self, provider, **more):
        self.now, self.settings = 0.0, msgspec.convert(provider.settings(**more), SignOn)
        self._verifier = Verifier(now=lambda: self.now)

    async def __call__(self, token, later_s=sign_on.FETCH_EVERY_S):
        self.now += later_s
        return await self._verifier.bearer_of(token, self.settings)


@pytest.mark.parametrize(
    ("claims", "why"),
    [
        ({"iss": "https://other.example"}, "issuer"),
        ({"iss": "http"}, "issuer"),
        ({"iss": None}, "iss"),
        ({"aud": "another-tool"}, "udience"),
        ({"aud": None}, "aud"),
        ({"exp": 1}, "expired"),
        ({"exp": None}, "exp"),
        ({"nbf": 10**11}, "not yet valid"),
        ({"email": None}, "no usable email"),
        ({"email": "ana\n@example.org"}, "no usable email"),
        ({"email": "a" * 200}, "no usable email"),
        ({"email_verified": False}, "not been verified"),
    ],
)
async def test_a_token_with_a_wrong_claim_is_refused(provider, claims, why):
    with pytest.raises(BadToken, match=why):
        await Checker(provider)(provider.token(**claims))


async def test_only_the_providers_own_signature_counts(provider):
    check, stranger = Checker(provider), Provider(provider.issuer)
    claims = jwt.decode(provider.token(), options={"verify_signature": False})
    secret = jwt.PyJWK({"kty": "oct", "k": "a" * 44})
    unsigned, with_a_secret = jwt.encode(claims, None, "none"), jwt.encode(claims, secret, "HS256", {"kid": "first"})
    for token in (stranger.token(), unsigned, with_a_secret, "ey.x.y"):
        with pytest.raises(BadToken):
            await check(token)
    assert await check(provider.token()) == ANA


async def test_a_refusal_that_quotes_a_tokens_header_can_be_sent(provider):
    id, key, algorithm = provider.signing
    with pytest.raises(BadToken) as refusal:
        await Checker(provider)(jwt.encode({}, key, algorithm, {"kid": id, "crit": ["\ud800"]}))
    assert msgspec.json.encode(str(refusal.value))


@pytest.mark.parametrize(
    ("claims", "settings", "role"),
    [
        ({"groups": ["safety", "operators", 7]}, {}, "admin"),
        ({"groups": "safety-leads"}, {}, "investigator"),
        ({"groups": ["Safety"]}, {}, None),
        ({"groups": None}, {}, None),
        ({"realm": {"roles": ["operators"]}}, {"groups_claim": "realm.roles"}, "admin"),
        ({"https://a.example/groups": ["operators"]}, {"groups_claim": "https://a.example/groups"}, "admin"),
    ],
)
async def test_a_person_gets_the_strongest_role_of_their_groups(provider, claims, settings, role):
    assert (await Checker(provider, **settings)(provider.token(**claims))).role == role


async def test_keys_follow_the_provider_and_outlast_a_short_outage(provider):
    check, old = Checker(provider), provider.token()
    assert [await check(old), await check(old), provider.fetches] == [ANA, ANA, 1]
    provider.rotate("second")
    new = provider.token()
    assert await check(new) == ANA
    del provider.keys["first"]
    with pytest.raises(BadToken):
        await check(old, sign_on.KEYS_FRESH_S + 1)
    provider.is_down = True
    assert await check(new, sign_on.KEYS_FRESH_S + 1) == ANA
    with pytest.raises(RetryLater, match="status 503"):
        await check(new, sign_on.KEYS_LAST_S)


def turn_on(cluster, provider, *more):
    roles = (flag for group, role in ROLES.items() for flag in ("--role", f"{group}={role}"))
    shoal(
        "sso", "set", "--issuer", provider.issuer, "--audience", "shoal", *roles, *more, "--cluster", cluster.directory
    )


def test_people_sign_on_at_every_node_under_their_own_names_until_it_is_ended(provider, tmp_path):
    def status(path="/v1/me", method="GET", node="n1", token=None, **headers):
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        return call(cluster.url(node), method, path, token=token, headers=headers).status

    with rig(2, clock=float(START)) as cluster:
        at, ana = ("--cluster", cluster.directory), provider.token()
        assert status(token=ana) == 401 and "is off" in shoal("sso", "show", *at).stdout
        for wrong in ({"issuer": f"{provider.issuer}/"}, {"roles": {"all": "relay"}}, {"ca": "no certificate"}):
            assert cluster.call("PUT", "/v1/sso", provider.settings(**wrong)).status == 400
        turn_on(cluster, provider, "--header", "X-Id-Token")
        wait_for(lambda: status(token=ana) == 200, "the other node to hear of it")
        assert (status(X_Id_Token=ana), status(), status(token=cluster.local.tokens["analyst"])) == (200, 401, 200)
        assert status("/v1/search", token=ana) == status("/v1/records", "POST", token=ana) == 403
        assert status(token=provider.token(groups=[])) == 403 and status(token=provider.token(exp=1)) == 401

        own = cluster.url("n1")
        assert status(X_Id_Token=ana, Sec_Fetch_Site="same-origin") == status(X_Id_Token=ana, Origin=own) == 200
        for page in ({"Sec_Fetch_Site": "cross-site"}, {"Sec_Fetch_Site": "same-site"}, {"Origin": "null"}):
            assert status("/v1/claims", "POST", X_Id_Token=ana, **page) == 403
        assert status(X_Id_Token=ana, Shoal_Shown_As="sso%3Aben%40example.org") == 401

        id = publish(cluster, 0, posting(0, "scam"))["scam"]
        ruled = call(own, "PUT", f"/v1/verdicts/{id}", token=ana, body={"verdict": "watch", "reason": "odd"}).json()
        assert ruled["rulings"][-1]["by"] == ANA.name
        events = shoal_json("audit", "--name", ANA.name, *at)
        assert {"ruling", "change"} <= {each["action"] for each in events} and ana not in json.dumps(events)

        operator = os.environ | {"SHOAL_TOKEN": provider.token(groups=["operators"])}
        shoal("backup", "--out", tmp_path / "backup", *at, env=operator)
        shoal("sso", "off", *at)
        wait_for(lambda: status(token=ana) == 401, "the other node to hear of that")
    with restored(tmp_path / "backup", tmp_path / "new") as cluster:
        assert shoal_json("sso", "show", "--cluster", cluster.directory) == {"provider": None}


def test_the_console_acts_as_whom_the_proxy_has_signed_on(provider):
    with rig(1, clock=float(START)) as cluster, browser_page() as page:
        turn_on(cluster, provider, "--header", "X-Id-Token")
        page.set_extra_http_headers({"X-Id-Token": provider.token()})
        page.goto(f"{cluster.url('n0')}/#/decisions")
        page.get_by_role("button", name=f"Sign on as {ANA.name}").click()
        expect(page.locator("h1")).to_have_text("Decisions")
        expect(page.locator("nav .me")).to_have_text(ANA.name)
        page.set_extra_http_headers({"X-Id-Token": provider.token(email="ben@example.org")})
        page.reload()
        expect(page.get_by_role("alert")).to_contain_text("somebody else's")
        expect(page.get_by_role("button", name="Sign on as sso:ben@example.org")).to_be_visible()


def test_a_cluster_keeps_an_admin_token_that_does_not_expire():
    table = AccessTable(tokens=(Token("root", "admin", "a"), Token("temp", "admin", "b", until=100)))
    with pytest.raises(BadChange, match="only admin token that does not expire"):
        table.without_token("root")
    with pytest.raises(BadChange, match="already a token named temp"):
        table.with_token(Token("temp", "analyst", "c", at=99))
    assert [each.sha256 for each in table.with_token(Token("temp", "analyst", "c", at=100)).tokens] == ["a", "c"]


def test_a_token_stops_working_when_it_expires():
    with rig(1, clock=float(START)) as cluster:
        at = "--cluster", cluster.directory
        lasting = shoal_json("token", "add", "ana", "--role", "analyst", "--days", 2, *at)["token"]
        assert call(cluster.url("n0"), "GET", "/v1/me", token=lasting).status == 200

        def put(until):
            return cluster.call("PUT", "/v1/tokens/ben", {"role": "relay", "sha256": sha256_of("s"), "until": until})

        assert put(1).status == 400
        wait_for(lambda: put(int(time.time()) + 2).status == 200, "a call that is quick enough")
        wait_for(lambda: b"expired at" in call(cluster.url("n0"), "GET", "/v1/nodes", token="s").body, "its expiry")
        assert call(cluster.url("n0"), "POST", "/v1/records", token="s", body=[]).status == 401
        ends = {line.split()[0]: line.split()[-1] for line in shoal("token", "list", *at).stdout.splitlines()}
        assert (ends["admin"], ends["ben"]) == ("never", "expired") and ends["ana"] not in ("never", "expired")
