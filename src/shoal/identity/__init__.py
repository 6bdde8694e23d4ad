"""Turns saved records into counted messages, by the five rules of docs/counting.md.

| Rule | Module |
|---|---|
| 1. Measure every clock | `measuring`, `votes` and `verdicts`; `clock_table` stores that, and `clocks` looks it up |
| 2. Decide what is one message | `edits`, which compares `texts` |
| 3. Choose the time | `copies` |
| 4. Choose the person | `seat_rows`, `repeats`, `agreed`, `aliases` and `borderline` |
| 5. Find far copies by key | `twins` |

`people.counted` applies them, for every reader. `older` says what a record from before format level 5 still shows.
"""
