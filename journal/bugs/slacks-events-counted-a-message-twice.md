# Slack's events counted a message twice

**Found by** a model that tested casework. A log of Slack's events with two posts gave five messages.

**Cause.** Slack tells of a post that names the app as both `message` and `app_mention`, and repeats an event that was not answered in time. Its rows have no id, and equal rows without one were numbered apart.

**Fix.** On Slack a channel and a time are a message's id, so equal rows of Slack's all get the id that the first had before. Files that were sent earlier therefore still count once.
This needs a time as Slack writes it, with six decimals that are not all zero. Other programs write `ts`, `type` and `text` too, and their equal rows within a second may be a flood.

**Test.** `test_slack_tells_of_one_message_several_times_and_it_has_one_id` in `tests/records/test_platforms.py`.
