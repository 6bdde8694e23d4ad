# The console shows the node's preview, and works out nothing itself

## The problem

In 0.6.0 the page worked out whom a verdict would cover, from the group's cover, a call for the exceptions of related groups, and the
analyst's ticks. It then saved that whole list of exceptions as her own. In Chromium, a form said "leave out X" while a colleague took
that back under another id, and the save covered X. It went the other way too. The page had a second copy of the node's rules, and
the only guard was the revision of one id.

## The design

The page asks the node for a preview whenever the verdict or a tick changes, shows it, and sends its fingerprint with the save. Only
the names that she ticked or unticked herself are sent, since each is a decision about that person.

Three details were choices:

| Question | Options | Why |
|---|---|---|
| What if she saves while a preview is on its way? | Disable the button; always ask again; or wait for it, and go on only if it has no surprise. | A disabled button swallows Enter, and asking again would happen on most quick saves. A surprise is somebody passed over who was not on screen as such, or somebody off the page who loses a verdict. |
| How is an inclusion kept in a draft? | By name, or by name and decision. | By name, an old draft would overrule a later release that she never saw. So the page asks for two previews, with and without her inclusions, and a tick counts only for the decision that it answered. |
| Does Undo need a question? | Always, never, or when it bans anybody or releases anybody off the page. | Undo mostly mends a slip of a moment ago, on the people in view. A page of many verdicts cannot preview each in advance. |

## A verdict on many groups

Release 0.6.0 sent 25 groups a call and showed nothing until the last. Cancel only hid the review. Calls of four, which is as many as
a node rules on at once, let Cancel take effect after one round. Their progress is written to the tab's storage before each call, so a
reload knows which groups were in doubt, and reads their verdicts. Sending that call again would also have settled it, but would rule
after the analyst had tried to stop.
