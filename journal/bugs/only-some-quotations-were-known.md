# Only some shapes of quotation were known

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** A regular who quoted a raid to warn of it was a member in 8 of 13 ways of quoting, and in all 13 if the text was long.

**Cause.** A pattern of quotation marks was the only sign where the raiders also chat, and it read only the first 500 characters.

**Fix.** The sign is now that a post adds words to what the core posts, in any layout or language. The pattern remains as a lesser sign, and reads both ends of a long text.

**Test.** `tests/detector/test_quoters.py` draws ten shapes, and lures of three languages and two lengths.
