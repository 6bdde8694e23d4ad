# Reading a message as people saw it

## The problem

The readers took one field for the speaker and one for the text. Public reports from spam filters showed four ways in which that is wrong,
and each was reproduced on 3,000 lines of ordinary chat with a flood of twenty accounts.

| Input | Release 0.6.0 | Now |
|---|---|---|
| Twenty Telegram channels, which all have one `from.id`, or twenty people behind one Discord webhook | They were one person, and the flood was missed. | 523 of 523 users, and one group |
| An idle text, with the pitch in a quotation from another chat or its link on a button | The flood was missed, and a search found 0 of 20. | F1 1.00, and 20 of 20 |
| Sixty viewers who were given a membership on YouTube | Forty were reported, in each of three seeds. | Nobody |
| A bot's log of updates | It was refused. | It is read with no option. |

## The choice

Each platform has a module in `readers/exporters/` that answers three questions from its documented fields: whether a row is a notice,
who spoke, and what stood beside the text. One rule joins the pieces: a piece is added if it has a word or a link that the text lacks. That
covers Slack's blocks and Matrix's HTML, which usually repeat the text but are what people see when they differ.

These options were reasoned about, and not built.

| Option | Why not |
|---|---|
| Take every string in a row | Callback data, avatars and names of files are the same for strangers, and would link them. |
| Only warn of other fields | The flood is still missed. It remains the answer for a program that Shoal does not know. |
| Tell notices by their wording | It changes with the language, and a spammer can type it. |
| Read link previews | A site gives all its pages one description, so everybody who links to it would share thirty words. |
| Read quotations of the same chat | Those words count under their own speaker already, and whoever asks about a scam would carry its link. A quotation from elsewhere is different, since nobody else has brought it into the chat. |
| Give an app's answer to whoever ran the command | Everybody who types a server's `/daily` would post one text. Only an app that the caller alone has installed speaks for them. |
| Take every unknown kind of row for a notice | Other programs have the same few marks, and would lose all their rows. It is done only for Discord's numbers, in a row with a snowflake or `embeds`, and for fields that only one platform has. |

Somebody behind a webhook is `ID/NAME`. That is no account, so a ban tool cannot hit the bridge or a stranger with it. Slack's apps that have
no account keep their bare names, which allowlists already hold.

An edit keeps its message's id and time, so one that changes nothing counts once.

Looking at these fields costs a JSON row about 15 to 25 microseconds, on top of 30 to 38, as the least of three runs of 50,000 rows on a busy machine.
Lines that are whole records do not pass through this code.

## What went wrong on the way

The first version compared a table's header with the documented names exactly. With the header in capitals, speakers and notices were
silently read in the old way. Columns are now matched as the plain names are.

Two speakers were wrong in a way that could ban a bystander. Whoever pressed a button of a spammer's own Discord app was given its answer, and the recipient of
a private message in Telethon was given the account's words. A Slack app could also speak under a member's id. Matrix's quotations and names of files, Zulip's previews
and the words that YouTube puts around a paid message were still read as the speaker's.

Twitch's replays run a subscription's notice and its viewer's words together, so the row is left out whole. DiscordChatExporter's CSV marks
neither webhooks nor notices. In both, two truths give the same input.
