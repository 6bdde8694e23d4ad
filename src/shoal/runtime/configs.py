"""Reads the JSON files that describe a cluster. An operator may have saved them from any editor."""

from pathlib import Path
from typing import TypeVar

import msgspec

from shoal.runtime.errors import CommandError

T = TypeVar("T")


def read_config(path: Path, shape: type[T], what: str) -> T:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=shape)
    except UnicodeDecodeError:
        raise CommandError(f"{path} is not valid UTF-8; save it as UTF-8") from None
    except msgspec.DecodeError as error:
        raise CommandError(f"{path} is not {what}: {error}") from None
