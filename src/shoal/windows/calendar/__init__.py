"""Which slots are open, closed or forgotten, and whose they are: one ledger entry that every node follows.

    never opened --open--> open --close--> closed --every lane sealed--> sealed --floor rises--> forgotten
    never opened --close--> empty for good

A slot takes no write until the ledger shows it opened, and opening fixes its crews. Opening and closing swap the
same entry, so a closed slot that was never opened is empty, and a node that restarts learns exactly which slots it
may have held data for, whatever any clock says.
"""

from shoal.windows.calendar.following import Calendar
from shoal.windows.calendar.page import Page
from shoal.windows.calendar.stored import KEY, decode_page, encode_page, entries_of, page_in, roster_key
from shoal.windows.outage import Outage

__all__ = ["KEY", "Calendar", "Outage", "Page", "decode_page", "encode_page", "entries_of", "page_in", "roster_key"]
