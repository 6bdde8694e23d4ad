"""Asks the published versions which of a range's rows were copies of messages that have since expired."""

from shoal.identity.twinned import united
from shoal.identity.twins import TwinLinks
from shoal.refresh.archive.versions import Archive
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Page


async def twinned_in(start: int, end: int, links: TwinLinks, page: Page, archive: Archive) -> bytes:
    """A version that cannot be read is passed over. The range says `clocks_capped` in any case."""
    kept_from, versions, found = page.kept_from(start), set[int](), list[bytes]()
    for link in links:
        if (since := max(start, link.since)) < (until := min(end, link.until, kept_from + link.most)):
            ends = await archive.newest_versions(since + 1, until + page.settings.at(until).horizon_s)
            versions.update(ends.values())
    for version in sorted(versions):
        if published := await or_none(archive.read(version)):
            found.append(published.twinned)
    return united(found)
