# Reading a request's body, and filling a disk

Both parts began as a reading of the code against aiohttp's source and SQLite's manual, then a trial on a real node.

## Bodies

| Trial | Before | Now |
|---|---|---|
| Half of a gzipped body of 5,000 records | 200, with 2,467 saved and one line rejected | 400 |
| 1 GiB of line feeds, gzipped | 413, then a stall of 1 s while aiohttp unzipped the rest to discard it | 413; unzipping stops at the limit |
| Four clients that announce 16 MiB and send one byte | 503 for everyone else | No effect on others; 408 after 20 s |
| 16 MiB of one-letter lines | `/healthz` took 1.8 s, and peers give up after 2 s | Parsed 20,000 lines at a time at most |
| 100 hang-ups during the peer handshake | About 100 tracebacks | None |

aiohttp checks that a `deflate` stream has ended, but not a `gzip` one, and a handler cannot reach its decompressor. So
the server's unzipping is off, and the `gzip` module reads the whole body in a thread. That dropped `deflate`.

The bound on bytes in flight first counted `Content-Length`. That refuses early, before an upload is wasted, but it
believes the client: a chunked body counted as 1 MiB whatever its size, and a stalled one held 16 MiB. Counting bytes as
they arrive can refuse a body half-way, which costs a resend and nothing else.

One wrong guess: that a 401 or 413 would not reach a client that is still sending. aiohttp reads on for 10 s after
it answers, and the answer reached a client that sent 100 MiB.

## A full disk

A mocked `disk_usage` had passed. On a real 16 MiB file system the store never took another batch, for three reasons:

- SQLite's file never shrinks, so discarding a window freed nothing that the check could see. It now uses incremental
  vacuum, and only when room is short. Full auto-vacuum would move pages at every discard.
- The write-ahead log could hold 16 MiB, and its checkpoint ate the reserve. The log is now an eighth of the reserve.
- Sealing writes a window again before its appends go, so a fixed reserve is too small. The reserve now grows with them.

Setting `auto_vacuum` at every opening was a mistake: it writes, so a full disk could no longer even be read.

One node on 64 MiB now fills, seals all 61,000 messages and takes records again. Three nodes that share those 64 MiB still
get stuck, with one window missing: each counts the same free space, and a delete needs room in the log.
