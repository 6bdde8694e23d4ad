"""Brings a backup up to date with what has been withdrawn since it was taken. No I/O."""

from typing import NamedTuple

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from shoal.access.table import MOST_REVOKED_TOKENS, TABLE, AccessTable, Token, is_signed, new_secret, sha256_of
from shoal.backup.folder import Backup
from shoal.backup.withdrawals import Withdrawals
from shoal.erasure.withdrawn import KEYS_FILE
from shoal.runtime.errors import CommandError
from shoal.windows.erasure_keys import sealed
from shoal.windows.erasures import Erasure, number_at


class CaughtUp(NamedTuple):
    """The `backup` is without the `revoked` tokens. The restored cluster makes the `erasures` before it answers.

    `renewed` has the new secret of each token whose old one could not be trusted, by its name.
    """

    backup: Backup
    revoked: list[Token]
    erasures: list[Erasure]
    has_new_admin: bool
    renewed: dict[str, str]
    had_sign_on: bool


def caught_up(backup: Backup, known: Withdrawals, renews_tokens: bool = False) -> CaughtUp:
    """Every old host is revoked, so that one which comes back cannot join the new cluster, or be taken for its node.

    Tokens that were added since stay out, because their revocation may be on no record. If that is so of the others
    too, it `renews_tokens`: they keep their names and roles, and get new secrets. Nothing records that single sign-on
    was changed or ended, so it is turned off.
    """
    table = msgspec.json.decode(backup.snapshot.entries[TABLE], type=AccessTable)
    revoked = list(filter(known.has_revoked, table.tokens))
    gone = known.revoked.union(each.sha256 for each in revoked)
    names = {each.sha256: each.name for each in (*table.tokens, *table.revoked_tokens)}
    kept = [each for each in table.tokens if each not in revoked]
    doubted = kept if renews_tokens else []
    fresh = {each.sha256: new_secret() for each in doubted}
    had_sign_on = bool(table.sign_on)
    table = replace(
        table.barring_from_nodes(known.certificates),
        tokens=tuple(_with_secret(each, fresh.get(each.sha256)) for each in kept),
        revoked_tokens=(*table.revoked_tokens, *revoked, *doubted)[-MOST_REVOKED_TOKENS:],
        members={},
        retired_members=(),
        sign_on=UNSET,
    )
    secrets = {
        role: fresh.get(sha256_of(old), old) for role, old in backup.secrets.items() if sha256_of(old) not in gone
    }
    if has_new_admin := "admin" not in secrets:
        secrets["admin"] = new_secret()
        name = names[sha256_of(backup.secrets["admin"])]
        table = table.with_token(Token(name, "admin", sha256_of(secrets["admin"])))
    elif is_signed(secrets["admin"]) or sha256_of(secrets["admin"]) in {it.sha256 for it in table.tokens if it.until}:
        secrets["admin"] = new_secret()  # the new folder's must last
        sha256 = sha256_of(secrets["admin"])
        table = table.with_token(Token(f"admin-{sha256[:8]}", "admin", sha256))
    snapshot = replace(backup.snapshot, entries=backup.snapshot.entries | {TABLE: msgspec.json.encode(table)})
    renewed = {each.name: fresh[each.sha256] for each in doubted}
    latest = replace(backup, secrets=secrets, snapshot=snapshot)
    return CaughtUp(latest, revoked, _later(backup, known), has_new_admin, renewed, had_sign_on)


def _with_secret(token: Token, secret: str | None) -> Token:
    return replace(token, sha256=sha256_of(secret), exposed=False) if secret else token


def _later(backup: Backup, known: Withdrawals) -> list[Erasure]:
    """One that was made must not be made again: it would take its names' later holders out of the results.

    The backup has the entry of each that was made and is not forgotten. Numbers do not tell, since a restored cluster
    gives the same ones as the old.
    """
    page, own = backup.page, Withdrawals.in_ledger(backup.snapshot.entries).with_erasures_opened(known.keys)
    last, forgotten = number_at(page.erasure_step), page.alias_floor * page.settings.window_s
    repeated_at = {(each.founder, each.asked): each.until for each in own.erasures if each.asked}
    new = known.without_emptied_copies().beyond(own)

    def is_due(erasure: Erasure) -> bool:
        is_repeated = erasure.number <= last and erasure.until < repeated_at.get((erasure.founder, erasure.asked), 0)
        return erasure.until > forgotten and not is_repeated

    later = list(filter(is_due, new.erasures if new else ()))
    if any(each.sealed for each in later):
        advice = f"give a later backup as --since, or a folder of the old cluster that has {KEYS_FILE}"
        raise CommandError(f"this backup lacks the key to an erasure that was made after it; {advice}")
    if not all(each.tenures for each in later):
        advice = "give a later backup or the old cluster's folder as --since, or delete that record and erase again"
        raise CommandError(f"an earlier release has recorded an erasure without its names; {advice}")
    return [sealed(replace(each, number=number), own.keys) for number, each in enumerate(later, last + 1)]
