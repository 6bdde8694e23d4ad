"""Each of the judge's features as a sentence for an analyst: a fact, which may count for a group or against it."""

import math
import re

ANY = math.inf
NONE, ALL = 1e-7, 1 - 1e-7
NEXT_TO_NONE, NEARLY_ALL = 0.00501, 0.99499
"""Shares that would round to 0% and to 100%."""

_Wordings = tuple[tuple[float, str], ...]


def _share(whole: str, does: str) -> _Wordings:
    shares = (NONE, "None"), (NEXT_TO_NONE, "Under 1%"), (NEARLY_ALL, "{:.0%}"), (ALL, "Over 99%"), (ANY, "All")
    return tuple((bound, f"{share} of {whole} {does}.") for bound, share in shares)


def _members(do: str) -> _Wordings:
    return _share("the members", do)


def _messages(do: str) -> _Wordings:
    return _share("the messages", do)


WORDINGS: dict[str, _Wordings] = {
    "members": ((ANY, "{:,.0f} accounts take part."),),
    "repeats": (
        (1 + NONE, "Each member posts this once."),
        (1.5, "Most members post this only once."),
        (ANY, "Each member posts this about {:,.0f} times, on average."),
    ),
    "once": ((NONE, "Every member posts this more than once."), *_members("post this only once")[1:]),
    "unevenness": (
        (0.5, "The members post this about equally often, apart from the busiest."),
        (1.5, "Some members post this more often than others."),
        (ANY, "A few members post this far more often than the rest."),
    ),
    "loudest": (
        (0.1, "No one member sends more than a tenth of the messages."),
        (ANY, "The busiest member sends {:.0%} of the messages."),
    ),
    "outsiders": (
        (NONE, "Nobody outside the group posts such messages."),
        *_share("the people who post such messages", "do so too seldom to count as members")[1:],
    ),
    "devotion": (
        (0.01, "These messages are a tiny part of what the members say."),
        (NEARLY_ALL, "These messages are {:.0%} of all that a member says, on average."),
        (ALL, "The members say next to nothing else."),
        (ANY, "The members say nothing else."),
    ),
    "small_talk": (
        (0.05, "The members send next to no ordinary messages."),
        (0.5, "Most members send no ordinary messages."),
        (1.5, "Each member also sends about one ordinary message, on average."),
        (ANY, "Each member also sends about {:,.0f} ordinary messages, on average."),
    ),
    "other_scripts": (
        (NONE, "The members post nothing else that looks scripted."),
        (0.51, "Some of the members' other messages look scripted too."),
        (ANY, "Most of the members' other messages look scripted too."),
    ),
    "before": _members("had said something else before they began"),
    "after": _members("go on talking afterwards"),
    "at_home": _members("also chat in a room where they post this"),
    "room_talk": (
        (NEXT_TO_NONE, "The members take next to no part in the other talk in those rooms."),
        (ANY, "The members write {:.0%} of the other talk in the room of an average post."),
    ),
    "room_habit": (
        (1.5, "Most other people in those rooms speak only once."),
        (ANY, "An ordinary speaker in those rooms is expected to send about {:,.0f} messages."),
    ),
    "strangers": (
        (2, "The members stay to chat in those rooms about as much as other people do, or more."),
        (4, "The members post this and say nothing else in the room more often than is usual there."),
        (ANY, "The members post this and say nothing else in the room far more often than is usual there."),
    ),
    "takeover": (
        (0.01, "These messages are a tiny part of all that is said in the room of an average post."),
        (ANY, "These messages are {:.0%} of all that is said in the room of an average post."),
    ),
    "busy_room": (
        (1.5, "Next to nothing else is said in their rooms."),
        (ANY, "The room of an average post has about {:,.0f} other messages."),
    ),
    "one_room": (
        (0.1, "No room gets more than a tenth of the messages."),
        (0.5, "The room that they post in most gets {:.0%} of the messages."),
        *_messages("are in one room")[1:],
    ),
    "roaming": (
        (1 + NONE, "Each member keeps to one room with this."),
        (1.5, "Most members keep to one room with this."),
        (ANY, "Each member posts this in about {:,.0f} rooms, on average."),
    ),
    "script": (
        (NONE, "The messages follow no script."),
        *_share("a message's words", "come from the group's script")[1:],
    ),
    "shared_words": (
        (0.5, "Two of the messages seldom have a keyword in common."),
        (1.5, "Two of the messages have about one keyword in common, on average."),
        (ANY, "Two of the messages have about {:,.0f} keywords in common, on average."),
    ),
    "twins": (
        (NONE, "No two members send exactly the same text."),
        *_share("a member's texts", "are also sent by another member, letter for letter")[1:],
    ),
    "same_again": (
        (1.5, "A member seldom sends the same text twice."),
        (ANY, "A member sends the same text about {:,.0f} times, on average."),
    ),
    "vocabulary": (
        (0.5, "The group has no keywords of its own."),
        (1.5, "The group has one keyword of its own."),
        (ANY, "The group has {:,.0f} keywords of its own."),
    ),
    "language": (
        (2, "The group uses its keywords about equally often, as a script does."),
        (ANY, "The group uses a few of its keywords far more than the rest, as a language of its own would."),
    ),
    "exclusive": (
        (0.2, "The group's keywords are mostly used by other people."),
        (ALL, "These messages make {:.0%} of all uses of the group's keywords."),
        (ANY, "Hardly anybody else uses the group's keywords."),
    ),
    "anchor": (
        (0.3, "No one word or link sets these messages apart from others."),
        (0.8, "One word or link partly sets these messages apart from others."),
        (ANY, "One word or link is in most of these messages, and in few others."),
    ),
    "length": ((1.5, "A message is about one word long."), (ANY, "A message has about {:,.0f} different words.")),
    "length_spread": (
        (0.15, "The messages are all about the same length."),
        (0.5, "The messages differ somewhat in length."),
        (ANY, "The messages differ greatly in length."),
    ),
    "one_offs": (
        (0.5, "The messages seldom hold a word that appears nowhere else."),
        (1.5, "An average message has about one word that appears nowhere else, such as random padding."),
        (ANY, "An average message has about {:,.0f} words that appear nowhere else, such as random padding."),
    ),
    "link": _messages("carry a link"),
    "own_name": _messages("name their own sender, as a platform's notices do"),
    "command": _messages("are written as commands to a bot"),
    "address": _messages("are addressed to someone"),
    "tag": _messages("start with a platform's tag for a user"),
    "quote": _messages("quote someone in order to reply"),
    "event": _messages("report what a user did, as a platform's notices do"),
    "pitch": _messages("use the words of selling or recruiting"),
    "disguise": _messages("disguise their letters"),
    "waves": (
        (0.5, "The members do not post in waves."),
        (1.5, "Much of the group posts in one wave."),
        (ANY, "Much of the group posts together in {:.0f} separate waves."),
    ),
    "turnout": ((NONE, "The members do not come back for a second wave."), *_members("join an average wave")[1:]),
    "moments": (
        (0.5, "There is no moment at which much of the group posts at once."),
        (1.5, "There is one moment at which much of the group posts at once."),
        (ANY, "There are {:.0f} moments at which much of the group posts at once."),
    ),
    "same_seconds": (
        (1.5, "The members post at the same moment little or no more often than other people do."),
        (ANY, "The members post at the same moment about {:,.0f} times as often as other people do."),
    ),
    "bunched": (
        (1.5, "A member mostly sends one such message at a time."),
        (ANY, "A member sends about {:,.0f} such messages in quick succession."),
    ),
    "arrival": (
        (1.5, "Half of the members start within about a second of each other."),
        (ANY, "Half of the members start within {time} of each other."),
    ),
    "duration": (
        (0.6, "Most of the messages are sent within {:.0%} of the time that was searched."),
        (ANY, "The messages are spread over most of the time that was searched."),
    ),
    "evidence": (
        (1, "A typical member's messages fit the group only a little better than they fit ordinary talk."),
        (4, "A typical member's messages fit the group much better than they fit ordinary talk."),
        (ANY, "A typical member's messages fit the group far too well for chance."),
    ),
}
"""For each feature, the wording for values below each bound."""


def sentence(feature: str, value: float) -> str:
    wording = next(wording for bound, wording in WORDINGS[feature] if value < bound)
    return worded(wording, value)


def worded(wording: str, value: float) -> str:
    """With the value as people would say it. `{s}` ends a noun that is singular if the value is shown as 1."""
    found = re.search(r"(about )?\{:(.*?)\}", wording)
    figure = _figure(value, found[2], found[1] or "") if found else ""
    said = wording.replace(found[0], figure) if found else wording
    said = said.format(time=_time(value), s="" if figure.removeprefix("about ") == "1" else "s")
    return said[0].upper() + said[1:]


def _figure(value: float, spec: str, about: str) -> str:
    """No share is rounded to none or to all, and no whole number has a decimal point."""
    shown = format(value, spec)
    if spec.endswith("%") and float(shown[:-1]) == 0 and value >= NONE:
        return f"under {shown[:-2]}1%"
    if spec.endswith("%") and float(shown[:-1]) == 100 and value < ALL:
        return "over 99%"
    return about + re.sub(r"\.0+\b", "", shown)


def _time(seconds: float) -> str:
    units = (86_400, "days"), (3600, "hours"), (60, "minutes")
    length, unit = next((each for each in units if seconds >= 2 * each[0]), (1, "seconds"))
    return f"{seconds / length:,.0f} {unit}"
