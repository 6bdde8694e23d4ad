# Keywords

## The problem

A campaign hides if two spellings of its word differ, and strangers are linked if two different things get one keyword.
Keywords are also made for every message on the way to a refresh, so they must be cheap.

## Rules, and what they were chosen over

| Rule | Instead of | Why |
|---|---|---|
| Delete invisible characters and colour codes before cutting | Treating them as separators | A zero-width space inside a word would make two new words. Python's `split` also cuts at IRC's italic and underline codes. |
| Keep a joiner only between two emoji, and tags only inside a flag | Keeping or dropping all | One splits a family into three people; the other hides a word behind a joiner. |
| Overlapping pairs for Han and hiragana, triples for Thai | A dictionary segmenter | A phrase gives the same keywords in any sentence, and on any machine, with no dictionary to keep in step. Thai letters are an alphabet, so pairs say too little. The price is more keywords a message. |
| A link keeps a short list of parameters | Dropping a list of trackers | A spammer can invent a parameter. Some distinct pages merge, which is the smaller harm. |
| A link's path keeps its case | Folding it | Shortened links differ by case, and an analyst must be able to open the keyword. |
| `#tag` is not `tag`; `@nick` is `nick` | | A hashtag is a deliberate signal. A mention should equal the name. |

These were chosen by reasoning and examples. I did not measure their effect on detection.

## Disguises

Floods with look-alike letters or stacked marks were missed outright, since every copy had new words.

| Rule | Instead of | Why |
|---|---|---|
| A keyword has a spelling, which is shown, and a skeleton, which is hashed | Rewriting the word | Accents, digits and Cyrillic twins can then be folded without a guess at the language, and Vietnamese, `mp3` and Russian are still shown as written. It also covers Russian disguised with Latin letters. The price is that a few real words collide. |
| One table, made from ICU and shipped | `unicodedata` and `regex` at run time | Their Unicode versions differ between installs. The table is 170 kB, and nodes need no library. |
| A letter looks like what its lower case looks like, or else its capital | UTS 39's skeleton as it is | That keeps case, so `В` and `в` would differ. Greek `Ν` is the loser: it reads as `v`. |
| A text's hash is of its letters alone, with repeats dropped | Letter n-grams as keywords | Broken and stretched words are then copies at no cost. N-grams would multiply every message's tokens. |
| Symbols are keywords only in a text that is mostly symbols | Always | Code and decoration would dilute real words. |
| The shown spelling is voted on by the eight uses with the lowest ids | Any one use | Seats must agree with the central run. |

The screen also lost a link or a line that each account posts once among padding: it is no habit, burst or copy. Counting
every run of four words would cost a key for each word, so only the quietest users' runs are counted, up to two million
words; those who say more are caught by their habits. On real chat with 14 campaigns, the two new rules added 0.3% to the
innocent entries, and among 30,000 users 3% to 4%, with the bounds on a user's entries in force.

## Speed

Before the rules for disguises: microseconds a message for `Table.of` with a cold cache, on about 20,000 messages: the median and range of 15 runs, old
and new in turn, on a busy machine. Real chat is the #ubuntu logs of Kummerfeld et al. (ACL 2019, CC BY 4.0).

| Design | Synthetic words | Real chat |
|---|---|---|
| Text by text: translate and split if it has no mark, else cached pieces (commit 1645fec) | 4.6 (4.0-5.7) | 14.9 (9.8-18.3) |
| 1,024 texts in one buffer, marks resolved with numpy | 3.2 (2.2-4.8) | 8.6 (6.3-10.2) |

I had guessed that nearly all ASCII chat would take the first design's short cut. Only 58% of real chat did, because of
full stops and apostrophes, although 99.6% of it is ASCII. The second design decides each of those from its two
neighbours, and 5.5% of texts are left for the regular expression. Synthetic text hid the whole problem.

What remains is flat: about 1 us each for hashing the words and decoding the record, 0.6 for splitting. Text outside ASCII
always takes the slow way. A native module would be faster, but would need a compiler at install time.

`keywords` is the definition and `bulk.py` the short cut. A property test holds them equal, and they also agreed on
320,000 random strings of marks and on every code point below U+30000.

## In C

With the rules for disguises, a table cost 8 microseconds a message on real chat and 43 on text that is not ASCII. The last
window's table is on the refresh's critical path, and a stand-in for a failed node makes a whole range's.

Libraries came first. Each was given a far simpler rule than ours (words and links, no skeletons), on the #ubuntu logs:

| Option | Microseconds a message, three runs | |
|---|---|---|
| polars: normalise, `extract_all`, hash | 1.7 to 2.2 | No look-behind or back-reference, so no stacked marks or spaced-out letters. 164 MB. |
| PCRE2 with its JIT, from Python | 24 to 26 | An object for each word. |
| RE2, from Python | 45 to 50 | The same, and it has polars' limits. |
| Our scanner, all rules, the whole table | 1.0 to 1.4 | Kept. |

The whole table, in windows of 7,500 messages, as CPU time on a machine with three times as many busy threads as cores:

| Microseconds a message | Python at 31b22f7 | C at 5bea0bf | Stubs, Python and C |
|---|---|---|---|
| #ubuntu, 58 bytes a text | 7.9 to 9.6 | 1.4 to 2.3 | 1.9, 0.18 |
| Gitter, 76 bytes | 13.3 to 15.8 | 1.6 to 2.2 | 1.7, 0.11 |
| Gitter's texts that are not ASCII, 139 bytes | 43 to 48 | 2.5 to 2.6 | 1.5, 0.16 |

The scanner works as the regular expressions did, on a text's shape, so each pattern became a few lines. Those expressions
are now the tests' reference, and the fuzzer holds the two equal under the sanitizers. The table of characters is read in C
too. I guessed that lowering the case once a text instead of once a word would save a seventh. It did not show above the
noise, and stayed because it made two kinds of token one.

A node used to make most of a period's last table 4 s early, and join the rest to it. A window of 19,000 messages now takes
about 20 ms in all, and that code went.
