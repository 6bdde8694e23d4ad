"""Leads from one account to the others who posted the same link, text or tag."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Literal

from shoal.records.hosts import host_in
from shoal.records.keywords import keywords
from shoal.records.typed_terms import QUOTES, phrases_in
from shoal.refresh.work.tables import TooLarge
from shoal.search.answers import FoundMessage, Lead, Leads
from shoal.search.service import MessageSearch, SearchAsked
from shoal.search.tally import busiest

Kind = Literal["link", "text", "tag"]

MESSAGES_READ = 200
MOST_OF_A_KIND, MOST_NAMED = 4, 5
FEWEST_KEYWORDS, MOST_WORDS = 3, 12  # of a text. Everybody says the shorter ones


async def leads(search: MessageSearch, name: str, at: float | None, allow_missing: bool) -> Leads:
    """Each takes a search, so only those are tried that are commonest among the person's newest messages."""
    asked = SearchAsked(allow_missing=allow_missing, older=1, is_prompt=True)
    person = (await search.person_called(name, at, allow_missing)).shown if at else name
    own = await search.find_by(person, asked._replace(older=MESSAGES_READ, is_paged=True))
    person, found = own.older[0].user if own.older else person, list[Lead]()
    for kind, value in _marks([each for each in own.older if each.user == person]):
        q, tag = ("", value) if kind == "tag" else (value, None)
        try:
            same = await search.find(asked._replace(phrases=tuple(phrases_in(q)), tag=tag, end=own.end))
        except TooLarge:  # what millions post leads nowhere
            continue
        own.coverage.clocks_capped |= same.coverage.clocks_capped
        if others := {who: count for who, count in same.people.items() if who != person}:
            named = list(busiest(others, MOST_NAMED))
            found.append(Lead(kind, q, tag, len(others), same.tally.is_capped, named))
    return Leads(start=own.start, end=own.end, coverage=own.coverage, name=person, leads=found)


def _marks(messages: Sequence[FoundMessage]) -> Iterator[tuple[Kind, str]]:
    """Of those that are as common, the newest comes first."""
    counts: dict[Kind, Counter[str]] = {"link": Counter(), "tag": Counter(), "text": Counter()}
    for each in messages:
        counts["link"].update(dict.fromkeys(filter(host_in, keywords(each.text)), 1))
        counts["tag"].update(each.tags)
        words = "".join(" " if it in QUOTES else it for it in each.text).split()[:MOST_WORDS]
        if FEWEST_KEYWORDS <= len(keywords(text := " ".join(words))) <= 4 * MOST_WORDS:
            counts["text"][f'"{text}"'] += 1
    return ((kind, value) for kind, some in counts.items() for value, _ in some.most_common(MOST_OF_A_KIND))
