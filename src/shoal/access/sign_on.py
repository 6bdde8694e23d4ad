"""Single sign-on: takes the signed tokens of an OpenID Connect provider, and gives their bearers a name and a role.

PyJWT does all the cryptography. Each node fetches the provider's keys for itself, and keeps nothing about a person.
"""

import asyncio
import math
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, NamedTuple

import aiohttp
import jwt
import msgspec
from yarl import URL

from shoal.access.table import Role, SignOn, require_safe_url
from shoal.runtime.errors import described
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, or_none

NAME_PREFIX, LONGEST_NAME = "sso:", 128  # no token's name has a colon, so nobody can pass for one
KEYS_FRESH_S, KEYS_LAST_S = 300.0, 3600.0  # the second counts only while the provider does not answer
FETCH_EVERY_S = 5.0  # the most often that unknown keys make a node ask, since anybody can send those
FETCH_PATIENCE_S, RETRY_AFTER_S, MOST_FETCHED_BYTES = 5.0, 60.0, 1 << 20
CLOCK_SLACK_S = 30
PUBLIC_KEY_TYPES = "RSA", "EC", "OKP"
STRONGEST_FIRST: tuple[Role, ...] = "admin", "investigator", "analyst", "metrics"

Keys = list[jwt.PyJWK]


class BadToken(Exception):
    """It shows nobody's identity."""


class SignedOn(NamedTuple):
    """The `role` is None if none of their groups has one."""

    name: str
    role: Role | None


class _Discovery(msgspec.Struct):
    issuer: str
    jwks_uri: str


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


async def fetch_keys(provider: SignOn) -> Keys:
    """Raises RetryLater, which says why. No redirect is followed."""

    async def read(url: str) -> bytes:
        async with session.get(url, allow_redirects=False, ssl=context) as response:
            if response.status != 200:
                raise ValueError(f"{url} answers with status {response.status}")
            body = bytearray()
            async for piece in response.content.iter_any():
                if len(body := body + piece) > MOST_FETCHED_BYTES:
                    raise ValueError(f"{url} answers with over {MOST_FETCHED_BYTES >> 20} MiB")
            return bytes(body)

    try:
        context = await asyncio.to_thread(ssl.create_default_context, cadata=provider.ca or None)
        async with asyncio.timeout(FETCH_PATIENCE_S), aiohttp.ClientSession() as session:
            if not (url := provider.keys_url):
                described_at = URL(provider.issuer.rstrip("/")) / ".well-known/openid-configuration"
                found = msgspec.json.decode(await read(str(described_at)), type=_Discovery)
                if found.issuer != provider.issuer:
                    raise ValueError(f"it calls itself {found.issuer}")
                require_safe_url(url := found.jwks_uri)
            listed = msgspec.json.decode(await read(url), type=_KeySet).keys
        signing = [each for each in listed if each.get("kty") in PUBLIC_KEY_TYPES and each.get("use", "sig") == "sig"]
        return jwt.PyJWKSet(signing).keys
    except (aiohttp.ClientError, OSError, ValueError, TypeError, jwt.PyJWTError) as error:
        raise RetryLater(f"the keys of {provider.issuer} cannot be read: {described(error)}") from error


def person_in(claims: Mapping[str, Any], provider: SignOn) -> SignedOn:
    name = _claim(claims, provider.name_claim)
    if not (isinstance(name, str) and name.isprintable() and 0 < len(name.strip()) <= len(name) <= LONGEST_NAME):
        raise BadToken(f"it has no usable {provider.name_claim}")
    if provider.name_claim == "email" and claims.get("email_verified") in (False, "false"):
        raise BadToken("its email address has not been verified")
    groups = given if isinstance(given := _claim(claims, provider.groups_claim), list) else [given]
    roles = {provider.roles.get(each) for each in groups if isinstance(each, str)}
    return SignedOn(NAME_PREFIX + name, next((each for each in STRONGEST_FIRST if each in roles), None))


def _claim(claims: Mapping[str, Any], path: str) -> Any:
    """A name with dots is looked for as it is, since it may be a URL, and then as a path into nested claims."""
    if path in claims:
        return claims[path]
    first, _, rest = path.partition(".")
    return _claim(inner, rest) if isinstance(inner := claims.get(first), dict) else None


class _ProviderKeys:
    def __init__(self, fetch: Callable[[], Awaitable[Keys]], now: Callable[[], float]) -> None:
        self._fetch, self._fetching, self._now = fetch, Once[None, None](), now
        self._keys, self._fetched_at, self._tried_at = Keys(), -math.inf, -math.inf

    async def with_id(self, id: str | None) -> Keys:
        """An unknown id is looked for afresh, so a new key works at once."""
        age_s = self._now() - self._fetched_at
        if age_s > KEYS_LAST_S or not self._matching(id):
            await self._fetching.run(None, self._renew)
        elif age_s > KEYS_FRESH_S and self._now() > self._tried_at + RETRY_AFTER_S:
            await or_none(self._fetching.run(None, self._renew))
        return self._matching(id)

    def _matching(self, id: str | None) -> Keys:
        return [each for each in self._keys if id in (None, each.key_id)]

    async def _renew(self) -> None:
        await asyncio.sleep(max(self._tried_at + FETCH_EVERY_S - self._now(), 0))
        self._tried_at = began = self._now()
        self._keys, self._fetched_at = await self._fetch(), began


class Verifier:
    def __init__(
        self, fetch: Callable[[SignOn], Awaitable[Keys]] = fetch_keys, now: Callable[[], float] = time.monotonic
    ) -> None:
        self._fetch, self._now = fetch, now
        self._keys: tuple[SignOn, _ProviderKeys] | None = None

    async def bearer_of(self, token: str, provider: SignOn) -> SignedOn:
        """Raises BadToken, or RetryLater if the provider's keys are needed and cannot be had."""
        if not self._keys or self._keys[0] != provider:
            self._keys = provider, _ProviderKeys(partial(self._fetch, provider), self._now)
        try:
            for key in await self._keys[1].with_id(jwt.get_unverified_header(token).get("kid")):
                try:
                    claims = jwt.decode(
                        token,
                        key,
                        [key.algorithm_name],
                        {"require": ["exp", "iss", "aud"]},
                        audience=provider.audience,
                        issuer=[provider.issuer],
                        leeway=CLOCK_SLACK_S,
                    )
                except (jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
                    continue
                return person_in(claims, provider)
        except jwt.ExpiredSignatureError:
            raise BadToken("it has expired") from None
        except jwt.PyJWTError as error:
            why = str(error).encode(errors="replace").decode()  # it may quote the token's header
            raise BadToken(why[:1].lower() + why[1:]) from None
        raise BadToken("none of the provider's keys has signed it")
