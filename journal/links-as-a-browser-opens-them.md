# Links are read as a browser opens them

## The problem

A link ran from its scheme to the next space, and its host was whatever came after the first `://`. A model that tested
inputs showed six faults that follow: a masked link lost its target, a link took the host of an address in its path, it
took in the text that followed, and three ways in which search missed a site or took it for another. Common words in
Chinese, Japanese and Thai were not found either, for a related reason: search compared the detector's keywords.

## What was chosen

**Where a link ends** is decided in `native/links.h`. A link ends early rather than late, since what is left is scanned
as text and so any second link is found. Host, port and path each have their own characters.

**Which host it opens** is decided by the Ada library, which implements the WHATWG URL standard. The scanner asks it
about any host that is not plain ASCII, or that has an escape, punycode or a number as its last label. It hands over the
host as it was typed. Its own spelling would not do: that makes `ß` into `ss` and drops a combining accent, and each of
those is another site to a browser. The readable copy of the rules in `tests/native/plain_links.py` asks the library about
every host, which holds the quick path to it.

**Search has tokens of its own.** The detector's hash folds look-alikes, and cuts scripts without spaces into pairs and
triples. Both are right for finding a campaign and wrong for a search. For a search the same scanner gives a word its
usual hash, a link a hash of its exact spelling, and each character of a script without spaces a token. A term is then a
sequence of tokens, which the code for phrases already matched. Segments index the tokens, and each pair of neighbouring
characters.

## What was considered and dropped

- Keeping keywords as typed, and asking the library only when they are compared. The scanner would never need the GIL,
  but a crowd that mixes punycode and Unicode would have two keywords, and every comparison would have to remember to ask.
- Punycode as the keyword. It shows a look-alike site plainly, but a Russian or Chinese site is unreadable in it, and the
  detector could no longer join a link's disguises.
- Reading a bare `当選.example` as a site in chat. Nothing says where the name starts in a sentence, and `很好.OK` would
  become a link. A term is read as a site, and also matches its own spelling as words.
- Always trimming `_` from a link's end, as GitHub does. `t.example/name_` is how an account imitates `t.example/name`. It
  is trimmed only if the link follows one.
- Sending whole runs in a search's calls. A node of 0.5.0 would then find no Chinese word of three characters during an
  upgrade. Phrases still travel as overlapping keywords, and are joined again where they are matched. For the same reason
  a host that was typed in punycode travels so.

## What it costs

Processor time to hash the keywords of a message of ten words: the best of nine passes over 30,000 messages, on one core
of a busy machine, in two runs.

| The message has | 0.5.0 | Now |
|---|---|---|
| No link | 0.6 to 0.7 µs | 0.5 to 0.7 µs |
| A plain link | 0.9 µs | 0.9 to 1.2 µs |
| An international host that was seen lately | 0.7 to 1.0 µs | 1.9 µs |
| A new international host | 0.7 to 1.0 µs | 12 to 15 µs |

Measured again once anchors and escaped letters were read, a message took 0.5 µs with no link, 0.8 µs with a plain one and 0.7 µs
with an escaped path. Release 0.5.0 took 0.5, 0.7 and 0.8 µs beside it.

A first version noted where each character came from in every text, and took 0.8 µs with no link. Plain ASCII now needs no
such note. Asking the library takes the GIL, which the scanner then keeps for 1,024 texts, so that a flood of such hosts
does not wait for it each time.

A pair of characters rules out fewer objects than the triples did, so a search for a rare Thai word reads more of them.
Nodes with different versions of the library could differ on a host with characters that only the newer one knows.
