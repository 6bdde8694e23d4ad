# Nobody is a member on plain words alone

## The problem

Groups lead to bans, and 0.6.0 reported two kinds of innocent people at a probability of up to 99%.

- Four accounts post a lure 40 times each, and six regulars use its word "account" in sentences of their own. All ten were a group.
  A word is a group's own only if it is spread over the members, so the lure's other words were dropped, and "account" alone decided who belonged.
  The regulars made up the five members that a group needs, and the spammers supplied the averages that convinced the judge.
- Six people each say "wallet" three times, and nobody else does. The list of everyday words kept one use from making a member, but not three.
  To the judge they look like accounts that drop a name.

We drew scenes of both kinds with random sizes, words and backgrounds, half of them generated and half of them #ubuntu logs. All labels are model-labelled.

## What we tried

**Keep every word that is in half of the acts**, however few members say it. It mends the first kind. But a candidate that blends a campaign's slogans or
roles then keeps one slogan as its script, and that part displaces the whole. In 240 scenes of `training/`, with the first versions of the other changes, member F1 fell from 0.901 to 0.897.
So such words are kept only from 80% of the acts, or from a quarter if they come from two to four accounts that are louder than the rest.

Two further limits came from failures. The words are kept only while a signature is learned. When the judge saw them too, two people who each repeated their own
question about "keys" looked like one scripted crew. And they are kept only if the members otherwise share under two and a half words. Without that, two lone bots
brought their lines into a group that had a script of its own.

**Ask each member for a mark.** The first rule was a word that is not on the everyday list, three words of the group, or recurring waves. It left 13 of 80 scenes of the second kind wrong.

- The list of 11,000 words lacks "pancake", "parcel" and "viewers". We added SCOWL's next size, which has 29,000 more, for this test only.
  The short list also decides which words may join two groups, and the generator draws on it, so it stays as it was.
- Twenty people who all spoke in the same ten minutes of the range counted as `lockstep`. Waves are now a mark only if they are sharp.

The rule was also too strict. It lost "my pinned page", whose stop word is never matched, and 110 accounts that each sent one of four words 21 times. It would have lost a flood of "spam".
So a fixed phrase needs only two words, three different words over a sender's acts count as a name, and one bare word counts in a burst.

We first told stop words by their share of all messages. That was a wrong guess: a flood makes its own words that common. The signature now carries the counts that are needed, which come from the rate outside the group.

The marks are tested on each seat after the last match, and nothing travels for them.

## Measured

Each cell counts the scenes, of 60 new ones, in which somebody innocent was reported. The middle rows each leave one change out, and were measured just before the last small mends.

| | One to four spammers, and people who use their words | Five to thirty spammers | People who repeat one word | A lure whose word is on no list |
|---|---|---|---|---|
| 0.6.0 | 17 | 6 | 40 | 24 |
| Without the marks | 6 | 3 | 40 | 6 |
| Without the words of loud accounts | 0 | 0 | 0 | 22 |
| Now | 0 | 0 | 0 | 5 |

[The entry on the cover](cover.md#both-releases) compares the releases on other traffic.

## What is left

A word of another language is on no list. Twenty people who each repeat it in their own sentences give the same input as twenty accounts that drop a coined name,
and the judge may report them. That is the one cause of the errors in the last column. A lure's senders are counted with them if they supply under a quarter of the acts.

The rule costs some campaigns. A raid on somebody who is called by a plain word, in sentences that share nothing else, is missed. So are five accounts that post two plain words in loose waves.
We chose that, since an innocent member is worse than a small crew that is missed.
