# A link may have several readings

## The problem

Models that tested release 0.6.0 found that a search and a watch missed a page behind YouTube's redirector (0 of 20 found), a word with a masked link
inside it (1 of 3), and a link that a colour code, `_` or Cyrillic letters follow. A benign rule hid a crowd that added `抽奖.example`. A search for
`discord[.]gg` found "gg everyone, see you on discord", and not the link. These have one cause: the scanner gave each text one reading, and for such texts
no single reading is right. Each earlier fix had moved a link's end, and so traded one miss for another.

## What was chosen

The analysis keeps one reading, since a second keyword for the same link would count as a second piece of evidence. `records/link_readings.py` lists the
others, in Python. A search appends their tokens to the text's own, with a separator so that no phrase spans two. The index, scans and watches all get
their tokens from that one place, and rules call the same functions.

The scanner calls Python only for a text with an address that is not plain. That test is the only part in C, and a seeded test holds it to be no narrower than
the Python. Three things were plainly misread, so they change the analysis too: an escaped host after a user's name, a port with leading zeros, and a masked
link inside a word.

A defanged link is a reading of the message, and a defanged term means the whole link. That deleted the second search, and the choice between two answers.
The analysis does not mend links, because those who defang one are mostly warning of it.

## What it costs

Microseconds of processor time for a message of ten words, each with another link: the best of seven passes, on one core of a busy machine. The same
release varied by up to half between runs.

| The message has | Analysis, 0.6.0 | Now | Search, 0.6.0 | Now |
|---|---|---|---|---|
| No link | 0.7 | 0.6 | 0.8 | 0.6 |
| A plain link | 1.1 | 1.1 | 1.3 | 1.4 |
| A masked link | 1.5 | 1.6 | 1.7 | 2.0 |
| A masked link inside a word | 1.7 | 4.4 | 1.8 | 96 |
| A redirector's link | 1.3 | 1.2 | 1.4 | 78 |
| A link between Han letters | 1.2 | 1.1 | 1.3 | 63 |

The first version asked Python about every masked link, at 118 µs, so the test in C now passes over brackets and a label of one word. A profile of the Python
had no hot spot. The last 256 texts are remembered, since a flood repeats itself. Chat in which many messages have such links is indexed more slowly.

## What was tried and dropped

- Handing every address with a user's name to Ada. It takes what follows, such as `」`, for more of the host, and a rule then stopped covering its own link.
  The scanner is given what follows the last `@` instead.
- Taking the last segment of a path for an address. `a.example/pic.png` and `x.example/john.doe` look the same as `archive.example/evil.example`.
- Treating `请访问raffle.example` as another site for a rule. Chinese puts no space before a link, so no rule would have held. It is covered if the
  words before the link are the rule's own.
- For a benign verdict, taking any new word in another script for a new page. A Chinese crowd's twenty keywords vary from range to range, so its verdict would
  lapse all the time. The detector already reads eight uses of each keyword to spell it, so it now says if most go on in the same way.

## Earlier data

A segment's name has its release, so those of 0.6.0 are made again. During an upgrade, searches and watches use calls that 0.6.0 does not know, so its lanes
go to other nodes. A node of 0.6.0 that is itself asked, or that looks after the watches, answers as it always did. The index of versions cannot be made again
cheaply, so each version that has its sites indexed holds a marker, and a look-up of a link reads the others.

## What is left

`t.example/Rw7free` may be a link and a word, or one page. Indexing every prefix would make `t.example/scam` find `t.example/scampi`, so these two truths give
the same input, and the page is the reading.
