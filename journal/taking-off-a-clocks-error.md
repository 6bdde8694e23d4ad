# Taking a clock's error off a message that nobody else saw

## The problem

A relay was measured 40 s slow, and its own users' lines still counted 40 s early. The excuse was that a relay which lags is in time for its own users. But a lag only makes
a time late, and is never just a time zone. So a steady error that is early, or is a zone's, has one reading.

## Options

They were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Correct a line as it is saved | The relay then looks right, so the correction stops. A wrong measurement could never be undone. |
| Save a second copy with the true time | The same holds for the copy, and it doubles what such a relay stores. |
| Correct only within the window | It needs nothing else, but leaves out every time zone and a quarter of the lines of a clock that is 40 s slow. |
| **Correct it in counting, and let the range of the true time read the stamp's slots** | Chosen. |

One range must let go of a message just when another takes it. Both go by the stored table, whose entry says that it `is_taken_off`. The mark is made when the error is measured, and not while an upgrade
is unfinished. So an earlier version is still verified by the rule that made it, and no older node is left to take a message that a newer one has let go.

## Where a message could have been lost

- A period with no records of its own gets no version. The lead now makes one if a corrected time may fall in it.
- A late record has the range of its corrected time made again, as well as its own.
- A long query measures clocks after it has chosen what each stretch reads. It now chooses again.
- An analysis of files has only one range, so it does not correct a time to one outside that.
- A long result passed over an hour with no stored records, and counted 52 messages of 53. It now also counts an hour that a corrected time may fall in.
- A long group's keywords and rooms are spelt from messages that are read again by person and second. A crew behind one slow relay had none of either, so the seconds of the stamps are now read too.
- With a clock two hours fast, the first version looked for such periods only from two hours ahead, and missed one line of five. The test of every reader found that.

## What it costs, and what is left

While a relay is off by a time zone, each refresh also reads the period that its stamps lie in. That was not timed.
A watch shows the stamp, and so does a search until a refresh has first measured the error.
A clock that is steadily late by other than a zone keeps its times, since a lag gives the same input. A relay that has been put right is still corrected until it shares a message again,
since its lines look just as they would if it were still wrong.
