# Two limits of verdicts that we found no fix for

We had admitted both in the manual. Each has two inputs that Shoal cannot tell apart, and a test in
`tests/test_known_issues.py` that is expected to fail.

**An id can pass to another crew.** Crew A is ruled on. Crew B starts to say the same words, and one range reports both as one
group. In the next, only B acts, and has A's id and verdict. A campaign that recruits new accounts and then retires its old ones
gives exactly the same results, and there the verdict must follow. Matching only the members who were ruled on would undo
[the fix for drift](ruled-group-forgotten-after-drift.md). The page shows who joined and who left.

**A benign verdict covers a new link on a known site.** A quiz bot that moves from `trivia.example/round1` to
`trivia.example/round9` looks the same as a bot that was taken over and moves from one short link to another. Lapsing on every
new link would mark each feed bot as changed in every range. Telling them apart needs the page behind the link. A group with no
keywords has nothing to compare at all.
