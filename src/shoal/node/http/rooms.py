"""What a node's requests may hold at once. Past each bound, a request gets 503."""

import asyncio

from aiohttp import web

from shoal.node.http.backlog_room import BacklogRoom
from shoal.refresh.listing_memory import MOST_LISTING_BYTES
from shoal.runtime.room import Room
from shoal.windows.save.admission import RefusalPace

MOST_BYTES_IN_FLIGHT = 64 << 20
MOST_BACKLOG_BYTES = 40 << 20  # of those, which leaves room for the largest body of live records
MOST_FRONT_BYTES = 16 << 20  # besides those, of bodies that must be read far to find their first record
MOST_REJECTED = 1 << 19  # in one request: as many as fit in a batch from `shoal send`
MOST_LISTINGS = 4
SEARCHES_AT_ONCE, MOST_SEARCHES = 16, 256  # the others wait their turn


class RequestRooms:
    def __init__(self) -> None:
        again = "send the records again shortly, or to another node"
        self.bodies = Room(MOST_BYTES_IN_FLIGHT, f"this node is full; {again}")
        self.backlog = BacklogRoom(MOST_BACKLOG_BYTES, f"this node is reading all the backlog that it can; {again}")
        self.long_fronts = Room(MOST_FRONT_BYTES, f"this node is busy with very long first lines; {again}")
        self.bad_lines = Room(2 * MOST_REJECTED, f"this node is busy with lines that are not records; {again}")
        self.refusals = RefusalPace()
        self.listings = Room(MOST_LISTINGS, f"this node is giving {MOST_LISTINGS} listings already; ask again shortly")
        self.searches = Room(MOST_SEARCHES, f"this node has {MOST_SEARCHES} searches already; ask again shortly")
        self.searching = asyncio.Semaphore(SEARCHES_AT_ONCE)
        self.listing_memory = Room(MOST_LISTING_BYTES, "this node is busy with other listings; ask again shortly")


ROOMS = web.AppKey("rooms", RequestRooms)
