"""A webhook, as clients give and read it."""

import base64
import re
import secrets
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from yarl import URL

from shoal.casework.events.log import ChosenKind, LoggedKind

AlertKind = Literal["group.new", "group.changed", "group.returned", "group.grown", "campaign.new", "surge.new"]
EventKind = Literal[AlertKind, ChosenKind]
EVERY_KIND: tuple[EventKind, ...] = get_args(EventKind)
USUAL_KINDS: tuple[EventKind, ...] = ("group.new", "group.changed", "group.returned")

SECRET_PREFIX = "whsec_"
Format = Literal["json", "slack", "discord"]


def new_secret() -> str:
    return SECRET_PREFIX + base64.b64encode(secrets.token_bytes(24)).decode()


class NewWebhook(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """`console` is the address that links in its events begin with. By default it is that of the node which calls.

    If the URL has been added before, what is left out stays as it was, and so does its secret without `new_secret`.
    With an `id`, it is that webhook which is changed. It gets this URL, and keeps the events that it is owed.
    """

    url: Annotated[str, msgspec.Meta(max_length=2000)]
    format: Format | None = None
    events: Annotated[list[EventKind], msgspec.Meta(min_length=1)] | None = None
    console: Annotated[str, msgspec.Meta(max_length=200)] | None = None
    new_secret: bool = False
    id: Annotated[str, msgspec.Meta(max_length=16)] | None = None

    def __post_init__(self) -> None:
        if not _is_web_address(self.url):
            raise ValueError("a webhook's URL starts with https:// or http:// and a host, and has no spaces")
        if self.console and not (_is_web_address(self.console) and re.fullmatch(r"(?a)[\w.:/~%[\]-]+", self.console)):
            raise ValueError("the console's address is https:// or http://, a host, and at most a port and a path")


def _is_web_address(text: str) -> bool:
    url = URL(text)
    return url.scheme in ("http", "https") and bool(url.host) and " " not in text and text.isprintable()


class Webhook(msgspec.Struct, frozen=True, kw_only=True):
    """The alerts of versions up to `through` have been dealt with. `trouble` says why a call that is `waiting` failed.

    It is `paused_until` the time that its receiver has asked for. `expired` counts the events and whole versions that
    expired before it took them. Only the call that adds it tells its `secret`, which is null if calls are not signed.
    One that `is_gone` has been deleted at Slack or Discord. It is not called, but is still owed its events.
    """

    id: str
    url: str
    by: str
    through: int
    trouble: str | None = None
    format: Format = "json"
    events: tuple[EventKind, ...] = USUAL_KINDS
    console: str = ""
    waiting: int = 0
    paused_until: float | None = None
    expired: int = 0
    is_gone: bool = False
    secret: str | UnsetType | None = UNSET

    @property
    def reads_log(self) -> bool:
        return any(kind in self.events for kind in get_args(LoggedKind))

    def changed_by(self, asked: NewWebhook) -> "Webhook":
        return replace(
            self,
            url=asked.url,
            paused_until=None,
            is_gone=False,
            format=asked.format or self.format,
            events=tuple(kind for kind in EVERY_KIND if kind in (asked.events or self.events)),
            console=self.console if asked.console is None else asked.console.rstrip("/"),
            secret=new_secret() if asked.new_secret or not self.secret else self.secret,
        )
