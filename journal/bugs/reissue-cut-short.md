# A long reissue was cut short by every refresh

The limits in the documents admitted it, and the tester of stress, a model, saw it on a saturated core. Each refresh has a lead of its own, whose
claim cancels the last lead's reissue. One that took longer than the gap never ended, so late records stayed out of results for a day.

| Option | Why not |
|---|---|
| The refresh waits for the reissue | A period's first result must never give way. |
| The old lead finishes, and hands its result to the new one | The new lead's review may have found more late records, and two nodes would make the same reissue. |
| **The lead of a reissue that has been cut short once stays, and makes the refreshes itself meanwhile** | Chosen |

Every node notes which range is next, and since which refresh. Once a refresh has passed it, stand-ins ask the lead before they take over.
That lead reviews nothing until the reissue is done, so records that came meanwhile are found afterwards, and queue the range again.
Nothing new is stored. While it lasts, the lead does not rotate, and other ranges' late records wait.

`test_a_reissue_that_takes_longer_than_a_period_is_finished_and_no_refresh_waits_for_it` shows it.

## Reissues that are behind

Across regions, with a period of a few seconds, a refresh, its review and a reissue take more than a period together. So one reissue ended in every second period, and the trial `region-lost` ran out of time on a loaded machine.

Reissues are now behind if some have waited since before the last refresh, and fewer than four end in a period. The lead then finishes each, and goes on to the next without a review, for up to 30 s.
That one is analysed as if it had begun with the first, so whatever came since is still found by the next review. In `region-lost` a reissue then came every 2.5 to 3 s, against 9 to 12.
With windows under 10 s, no early pass is started meanwhile, since it would not end in time.

`test_reissues_keep_up_when_a_period_has_no_room_for_a_refresh_a_review_and_a_reissue` shows it. This timing once made the simulator find [another bug](result-used-aliases-of-its-gap.md).
