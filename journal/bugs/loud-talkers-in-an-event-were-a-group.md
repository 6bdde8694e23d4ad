# Very loud talkers in a live event were a group (open)

**Found by** a model that pushed a local cluster to its limits. With 20,000 users at eight times the usual chat and a raid of 15,000, a range of five minutes had a group of 16 on five common words, of whom 14 were in no planted group.
They had sent 268 to 5,111 messages each in 270 s. The same chat with no event reports nobody, and so does a range of half an hour.

**Cause.** It is not known. All but one were over the cap of 300 messages, and the group's acts lie in the two stretches in which the raid ran. So the weights of those bins for capped talkers are a suspect.

**To show it,** generate `--users 20000 --seed 5 --messages 180 --relays 400 --seen-by 0.0025 --start 1799623740 --seconds 270 --event 1799623770 --event-seconds 150 --raiders 15000`, and send it to a replay cluster with a result every 60 s and a horizon of 300 s.
That takes two minutes, so the suite has no test of it. No fix has been tried.

On 400 machines at the ordinary rate, one of the event's 14 results had a false group of 24 on the words "it that to is you i", in the event's rooms. It was gone in the next. We take it for the same bug, but did not try that range on the earlier code.
