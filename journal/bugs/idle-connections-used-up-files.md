# Idle connections used up a node's files

The tester of stress, a model, opened 1,100 connections to a node that might open 1,024 files, and sent nothing. They needed no token and
never timed out. The node could then neither store an object nor start a child. The server accepted without limit, and aiohttp's only time
limit began after a first request and lasted an hour.

The node now accepts connections itself, up to half of its files. At that bound it closes idle ones, first those that have never been used,
and further ones wait in the system's backlog. A connection that asks nothing is closed after 20 s, and one that has been answered after two
minutes of silence. An answer that is still being read is no silence. A body must also keep up 4 KiB a second after its first minute, and a
request that meets an `OSError` gets 503 in place of 500. A half-made `MemoryFile` is no longer listed, which had broken status for good.

A client that keeps a connection idle for over two minutes must now connect again. The first two tests of `tests/node/test_bounds.py` show it.
