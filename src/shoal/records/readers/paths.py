"""The room that an export gives in a file's path, and not in its rows."""

import os
import re
from pathlib import PurePath

from shoal.records.readers.layout import RoomFrom

ENDINGS = (".json", ".jsonl", ".ndjson", ".csv", ".tsv")
_DAY = r"\d{4}-\d\d-\d\d"
# DiscordChatExporter's "Server - Category - room [id]", which a range of dates or a part's number may follow.
_DISCORD = re.compile(r".* - (?P<name>.+?) \[(?P<room>\d{15,})\].*")
_IRC = re.compile(rf"(?P<room>#.+?)([-_. ]({_DAY}|\d{{8}}))?( \(\d+\))?")


def stem_of(path: str) -> str:
    name = PurePath(path).name.removesuffix(".gz")
    return next((name[: -len(ending)] for ending in ENDINGS if name.lower().endswith(ending)), name)


def room_in(path: str, wanted: RoomFrom | None) -> str:
    """Unless the user has said where the room is, only an exporter's own way of naming files counts."""
    path = os.fsencode(os.path.abspath(path)).decode(errors="replace")
    stem, folder = stem_of(path), PurePath(path).parent.name
    if wanted in ("file", "folder"):
        return stem if wanted == "file" else folder
    is_slack = re.fullmatch(_DAY, stem) and path.removesuffix(".gz").endswith(".json")
    is_discord_package = stem == "messages" and re.fullmatch(r"c?\d{15,}", folder)
    if is_slack or is_discord_package or (folder.startswith("#") and not stem.startswith("#")):
        return folder
    return named["room"] if (named := _DISCORD.fullmatch(stem) or _IRC.fullmatch(stem)) else ""


def room_name_in(path: str) -> str | None:
    """What people call the room, where the path gives its id too."""
    return named["name"] if (named := _DISCORD.fullmatch(stem_of(path))) else None
