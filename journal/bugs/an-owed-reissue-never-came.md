# A first result that counted too many was never reissued

**Found by** the trial `folding-beside-expiry` on etcd with seed 1, once, on a machine that was short of CPU.

**How it showed.** After the cluster had settled, the newest version of the last range with traffic counted 245 messages, and not 242. It was that range's first result. The two ranges before it were reissued for late records, but it was not.

**Cause.** A first result counts copies whose twins lie before its look-back, and the review then queues the range. Expiry waited for a queued range's own windows and its look-back, but not for its twins. Once the ranges before it were done, the twins expired. The reissue then found nothing changed, and was dropped. Expiry did not wait for a search for twins that had not ended either.

That run's files were not kept, and three more runs on two cores held. So this cause comes from reading the code. It fits the run, since the trial sends a few such copies into each range, and the test below shows it. A model that tested the core found the same fault on the unchanged programs, with a replay clock that jumped past `--retain`.

**Fix.** The floor stays below the twins of every range that waits to be made again. It also waits up to an hour for a search that has not ended.

The trial had a race of its own. For a range that had expired, it stopped waiting as soon as a version was within bounds that allow for expired twins. Its checker then asked for the narrower bounds of the time at which that version came. It now waits for those too, within the same limit.

**Test.** `test_twins_do_not_expire_before_their_copies_range_is_made_again` in `tests/identity/test_twin_searches.py`. Without the fix, all 60 copies count for good.
