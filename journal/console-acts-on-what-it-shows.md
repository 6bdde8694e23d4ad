# The console acts on what it shows, as the person whom it names

Three faults were seen in a browser. A tab that was opened with Ctrl-click took the token that had signed in last, which could be a colleague's, and no
page said whose it was. An export was made afresh at the click, so it could have other members than the page. And late records give a room query's group
a new id, after which the open page could not rule on it.

## Whose tab it is

| Option | Against it |
|---|---|
| One token for the browser | A second sign-in would change whom an open page acts as, and would end its draft. |
| The tab that had the focus last | It is a guess, and a tab that loads in the background races with the focus. |
| The token's slot in every link | Addresses are copied and shared, and would name a slot of the sender's browser. |
| **A click that may open a tab leaves a note of its link and slot. Any other new tab asks, if several are signed in.** | Chosen. Where the note is missing or two disagree, the cost is one click. |

The first version kept a note for its whole minute. When two people opened the same link within it, the second was asked. A tab now uses its note up.

## Exports

| Option | Against it |
|---|---|
| Write the file in the browser | It would be a second CSV and GraphML writer, and the export would not be in the audit log. |
| Post the page's report to be formatted | The node would hand out, under its own name, whatever it was sent, also people who have since been erased. |
| Pin the query to the windows that it read | Late records in open windows have no such point. |
| **Each report has a fingerprint, and an export that gives one is refused if it differs** | Chosen. It covers ids, members and verdicts and not counts, so unrelated late records refuse nothing. |

## Verdicts and drafts

A verdict names the members on the screen, and covers no others. If the id is gone, the page finds the group that now has most of them, and rules on that
unless a colleague already has. Drafts moved from memory to the tab's storage. A verdict's draft belongs to its group and not to the page, so it is
there in a reissue too, and it is dropped once it is saved. For a query it remembers some members, by which a reload finds the group's new id.
