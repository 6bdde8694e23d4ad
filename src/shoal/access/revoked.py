"""Makes the calling end of TLS refuse servers whose certificates have been revoked."""

import contextlib
import ssl
from collections.abc import Container, Iterable
from pathlib import Path
from typing import Any

PATH = "/revoked"


def serial_in(certificate: dict[str, Any]) -> str:
    """In hexadecimal, from what `getpeercert` gives."""
    return f"{int(certificate['serialNumber'], 16):x}"


def refusing(context: ssl.SSLContext, serials: Container[str]) -> ssl.SSLContext:
    """Changes a context for asyncio. `serials` may grow, which also ends open connections at their next use."""

    class Checked(ssl.SSLObject):
        _serial = ""

        def do_handshake(self) -> None:
            super().do_handshake()
            self._serial = serial_in(self.getpeercert() or {})
            self._check()

        def read(self, *arguments: Any, **options: Any) -> bytes:
            self._check()
            return super().read(*arguments, **options)

        def write(self, data: Any) -> int:
            self._check()
            return super().write(data)

        def _check(self) -> None:
            if self._serial in serials:
                raise ssl.SSLError(ssl.SSL_ERROR_SSL, "its certificate has been revoked")

    context.sslobject_class = type("Checked", (Checked, context.sslobject_class), {})  # with the checks that it has
    return context


class KeptSet:
    """Names in a file, one on each line, for a process that needs them before it can read the ledger."""

    def __init__(self, file: Path) -> None:
        self._file, self._names = file, frozenset[str]()
        with contextlib.suppress(FileNotFoundError, UnicodeDecodeError):
            self._names = frozenset(file.read_text().splitlines())

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def set(self, names: Iterable[str]) -> None:
        """On a full disk they are kept only in memory."""
        if (names := frozenset(names)) != self._names:
            self._names, draft = names, self._file.with_suffix(".draft")
            with contextlib.suppress(OSError):
                draft.write_text("".join(f"{name}\n" for name in sorted(names)))
                draft.replace(self._file)
