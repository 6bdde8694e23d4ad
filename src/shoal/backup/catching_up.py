"""Brings a backup up to date with what has been withdrawn since it was taken. No I/O."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.access.table import MOST_REVOKED_TOKENS, TABLE, AccessTable, Token, new_secret, sha256_of
from shoal.backup.folder import Backup
from shoal.backup.withdrawals import Withdrawals
from shoal.windows.erasures import Erasure, number_at


class CaughtUp(NamedTuple):
    """The `backup` is without the `revoked` tokens. The restored cluster makes the `erasures` before it answers."""

    backup: Backup
    revoked: list[Token]
    erasures: list[Erasure]
    has_new_admin: bool


def caught_up(backup: Backup, known: Withdrawals) -> CaughtUp:
    """Every old host is revoked, so that one which comes back cannot join the new cluster, or be taken for its node.

    Tokens that were added since stay out, because their revocation may be on no record.
    """
    table = msgspec.json.decode(backup.snapshot.entries[TABLE], type=AccessTable)
    revoked = list(filter(known.has_revoked, table.tokens))
    gone = known.revoked.union(each.sha256 for each in revoked)
    names = {each.sha256: each.name for each in (*table.tokens, *table.revoked_tokens)}
    table = replace(
        table.barring_from_nodes(known.certificates),
        tokens=tuple(each for each in table.tokens if each not in revoked),
        revoked_tokens=(*table.revoked_tokens, *revoked)[-MOST_REVOKED_TOKENS:],
        members={},
        retired_members=(),
    )
    secrets = {role: secret for role, secret in backup.secrets.items() if sha256_of(secret) not in gone}
    if has_new_admin := "admin" not in secrets:
        secrets["admin"] = new_secret()
        name = names[sha256_of(backup.secrets["admin"])]
        table = table.with_token(Token(name, "admin", sha256_of(secrets["admin"])))
    snapshot = replace(backup.snapshot, entries=backup.snapshot.entries | {TABLE: msgspec.json.encode(table)})
    return CaughtUp(replace(backup, secrets=secrets, snapshot=snapshot), revoked, _later(backup, known), has_new_admin)


def _later(backup: Backup, known: Withdrawals) -> list[Erasure]:
    """One that was made must not be made again: it would take its names' later holders out of the results.

    The backup has the entry of each that was made and is not forgotten. Numbers do not tell, since a restored cluster
    gives the same ones as the old.
    """
    page, own = backup.page, Withdrawals.in_ledger(backup.snapshot.entries)
    last, forgotten = number_at(page.erasure_step), page.alias_floor * page.settings.window_s
    repeated_at = {(each.founder, each.asked): each.until for each in own.erasures if each.asked}
    new = known.beyond(own)

    def is_due(erasure: Erasure) -> bool:
        is_repeated = erasure.number <= last and erasure.until < repeated_at.get((erasure.founder, erasure.asked), 0)
        return erasure.until > forgotten and not is_repeated

    later = filter(is_due, new.erasures if new else ())
    return [replace(each, number=number) for number, each in enumerate(later, last + 1)]
