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

## Speed

Microseconds a message for `Table.of` with a cold cache, on about 20,000 messages: the median and range of 15 runs, old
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
