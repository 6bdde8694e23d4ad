"""All that some people have said, for a verdict that may take them in."""

from collections.abc import Set

from shoal.search.answers import FoundMessage
from shoal.search.service import MessageSearch, SearchAsked

PAGE = 20_000


async def messages_by(search: MessageSearch, people: Set[str], end: int) -> list[FoundMessage]:
    """Every retained one before that time. It raises as a search does, so also if any window cannot be read."""
    asked, messages = SearchAsked(people=people, end=end, older=PAGE, is_paged=True), list[FoundMessage]()
    while True:
        page = (found := await search.find(asked)).tally.before
        messages += found.older
        if page.edge is None and len(page.entries) <= PAGE:
            return messages
        asked = asked._replace(before=page.entries[:PAGE][-1].place)
