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

## A change that was not taken

Across regions, with a period of a few seconds, a refresh, its review and a reissue take more than a period together. In [this patch](reissue-cut-short.patch), a lead whose reissues are behind finishes each, and goes on
to the next without a review. In `region-lost` a reissue then came every 2.5 to 3 s, against 9 to 12. It was left out because it had not been through all the fault trials, and without it that trial's longest wait used a quarter of its limit.

Its timing made the simulator find a version that lists a window from before a growth as a gap, and yet uses its aliases. That [has been fixed](result-used-aliases-of-its-gap.md).
