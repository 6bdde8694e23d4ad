"""An event as a message for Slack or Discord. No I/O.

A message is a headline, at most five lines of LONGEST_LINE and a link, which keeps it under Discord's 2,000 characters
and Slack's 3,000. Whatever a user or an analyst wrote goes through `_quoted`.
"""

import re
from collections.abc import Iterable, Sequence

from shoal.casework.events.bodies import Event, GroupEvent, MadeEvent, MatchEvent, SurgeEvent, VerdictEvent
from shoal.casework.events.log import IN_DOUBT
from shoal.casework.made.answers import made_from
from shoal.runtime.terminal import counted
from shoal.runtime.visible import harmless

LONGEST_LINE = 280  # in UTF-16 units, as Discord counts
MOST_NAMED, MOST_QUOTED = 12, 3
SUPPRESS_EMBEDS = 1 << 2

_HEADLINES = {
    "group.new": "New group {}",
    "group.changed": "The benign group {} says something else",
    "group.returned": "Group {} has returned",
    "group.grown": "Group {} has grown",
    "campaign.new": "New campaign {}",
}
_LOOKALIKES = str.maketrans("@<>&`", "＠‹›＆'")  # these begin a mention or an escape, or end a quotation
_IN_A_LINK = re.compile(r"[.。．｡](?=\S)|:(?=/)|(?<=[A-Za-z]):(?=\S)")


def for_slack(event: Event) -> dict[str, object]:
    link = f"<{event.url.replace('&', '&amp;')}|Open in Shoal>"
    return {"text": _message(event, "*", link), "link_names": False, "unfurl_links": False, "unfurl_media": False}


def for_discord(event: Event) -> dict[str, object]:
    content = _message(event, "**", f"[Open in Shoal](<{event.url}>)")
    return {"content": content, "allowed_mentions": {"parse": []}, "flags": SUPPRESS_EMBEDS}


def _message(event: Event, bold: str, link: str) -> str:
    headline, *lines = _lines(event)
    return "\n".join([bold + headline + bold, *filter(None, lines), link])


def _lines(event: Event) -> Iterable[str]:
    if isinstance(event, MatchEvent):
        return _of_watch(event)
    if isinstance(event, MadeEvent):
        return _of_made(event)
    if isinstance(event, SurgeEvent):
        return _of_surge(event)
    return _of_group(event) if isinstance(event, GroupEvent) else _of_verdict(event)


def _of_watch(event: MatchEvent) -> Iterable[str]:
    yield f"Watch {event.watch.id} has matched {counted(event.total, 'message')}"
    watched = [_quoted(event.watch.text)] * bool(event.watch.text) + ["a tag"] * bool(event.watch.tag)
    watched = [f"the account {_quoted(user)}" for user in [event.watch.user] if user] + watched
    yield f"Watched: {' with '.join(watched)}"
    yield from (_quoted(f"{each.user} in {each.room}: {each.text}") for each in event.messages[:MOST_QUOTED])


def _of_surge(event: SurgeEvent) -> Iterable[str]:
    if event.kind == "lone":
        yield f"{counted(event.size, 'account')} sent one lure to very many rooms"
        yield "It may be spam or one of your own services. Read its lines before you act."
    else:
        yield f"A surge of {counted(event.size, 'account')}"
        yield "It may be a raid or a friendly visit. Read its lines before you act."
    yield _listed("Rooms", event.rooms)
    yield _listed("Keywords", event.keywords)


def _of_made(event: MadeEvent) -> Iterable[str]:
    group, made = event.group, event.group.made
    yield f"Group {group.id} has been made: {counted(len(group.members), 'member')}"
    yield f"By {_quoted(made.by)}"
    yield f"From {_quoted(made_from(made))}"
    yield f"Reason: {_quoted(made.reason)}"
    yield _listed("Members", group.members)


def _of_group(event: GroupEvent) -> Iterable[str]:
    group = event.group
    yield f"{_HEADLINES[event.event].format(group.id)}: {counted(len(group.members), 'member')}"
    if event.verdict:
        yield f"Its verdict is {event.verdict}, and covers {len(event.cover.ruled):,} of them."
    if event.related:
        yield "Related to " + ", ".join(f"{it.id} ({it.verdict or 'no verdict'})" for it in event.related[:MOST_QUOTED])
    if event.added_links:
        yield _listed("Added links", event.added_links)
    yield _listed("Keywords", group.keywords)
    yield _listed("Rooms", group.rooms)
    yield _listed("Not yet covered", event.newcomers) if event.newcomers else _listed("Members", group.members)


def _of_verdict(event: VerdictEvent) -> Iterable[str]:
    if event.event == IN_DOUBT:
        yield "The cluster has been restored, and may have lost verdicts and appeals"
        yield "Compare your ban list with `shoal bans`."
        return
    if news := event.newcomers:
        change = "taken in" if news.change == "taken" else "let go of"
        yield f"The verdict on {event.group.id} has {change} {counted(len(news.members), 'newcomer')}"
        yield f"It now covers {counted(len(event.group.members), 'member')}."
        yield _listed("Newcomers", news.members)
        return
    group, deed = event.group, "is ruled" if event.event == "verdict.given" else "is no longer ruled"
    whom = counted(len(group.members), "member") if group.is_known else "its members are unknown"
    yield f"Group {group.id} {deed} {event.verdict}: {whom}"
    yield f"By {_quoted(event.by)}"
    if event.event == "verdict.given":
        yield f"Reason: {_quoted(event.reason)}"
    yield _listed("Keywords", group.keywords)
    yield _listed("Members", group.members)
    yield _listed("Released", event.released if event.event == "verdict.given" else ())


def _listed(label: str, items: Sequence[str]) -> str:
    named = [*items[:MOST_NAMED], *(["…"] if items[MOST_NAMED:] else [])]
    return f"{label}: {_quoted(', '.join(named))}" if items else ""


def _quoted(text: str) -> str:
    """One line of code, in which markup does nothing. Links are broken too, since Slack finds them even there."""
    inert = _IN_A_LINK.sub(r"[\g<0>]", harmless(text[: LONGEST_LINE + 1]).translate(_LOOKALIKES))
    cut = inert.encode("utf-16-le")[: 2 * LONGEST_LINE].decode("utf-16-le", "ignore")
    return f"`{cut if cut == inert else cut + '…'}`"
