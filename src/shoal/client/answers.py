"""Takes a node's answer as it comes, which may be after lines that show a query's progress."""

import aiohttp
import msgspec

from shoal.refresh.progress import PROGRESS_HEADER, OnQueryProgress, ProgressLine


class NodeAnswer:
    def __init__(self, response: aiohttp.ClientResponse, on_progress: OnQueryProgress) -> None:
        self.status, self.reason, self.headers = response.status, response.reason, response.headers.copy()
        self._pieces, self._on_progress = list[bytes](), on_progress
        self._is_at_work = PROGRESS_HEADER in response.headers

    def add(self, piece: bytes) -> None:
        self._pieces.append(piece)
        while self._is_at_work and b"\n" in self._pieces[-1]:
            encoded, *self._pieces = b"".join(self._pieces).split(b"\n", 1)
            line = msgspec.json.decode(encoded, type=ProgressLine)
            if line.progress:
                self._on_progress(line.progress)
            elif line.status:
                self.status, self._is_at_work = line.status, False
                self.headers.update(line.headers or {})

    def body(self) -> bytes:
        if self._is_at_work:
            raise aiohttp.ClientPayloadError("its answer ended before the query did")
        return b"".join(self._pieces)
