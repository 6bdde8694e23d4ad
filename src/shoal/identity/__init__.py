"""Turns saved records into counted messages, by the five rules of docs/internals/counting.md.

| Rule | Module |
|---|---|
| 1. Measure every clock | `measuring`, `votes` and `verdicts`; `clock_table` stores that, and `clocks` looks it up |
| 2. Decide what is one message | `edits`, which compares `texts` |
| 3. Choose the time | `copies` |
| 4. Choose the person | `seat_rows` and `borderline`, by `aliases` |
| 5. Find far copies by key | `twins` |

`people.counted` applies them, for every reader. `older` says what an old record without sightings still shows.

Reports of aliases become `events` by `unnamed`, `repeats` and `agreed`. A `name_table` has those in each `checkpoint`.
`aliases` looks names up in their `timeline` and follows their `chains`, and `holders` does that for a look-up.
"""
