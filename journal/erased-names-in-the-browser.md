# Erased names in the browser

## The problem

The console keeps what an analyst has typed in the tab's storage, and an open page keeps what it has drawn. Both outlived an erasure.
In Chromium on 0.6.0, a member's name that was typed into Reason or "Find a member" came back after the erasure and a reload. An open
page kept the name, and its save was refused for ever, since it said that the erased person had been shown.

## Options

| Option | Outcome |
|---|---|
| Store each word that the page also shows as a digest, and restore it only if the page still shows it. | This is what 0.6.0 does for a reason that the page filled in, and it stays, since such a name is then never in storage. It cannot be the whole rule. A member who has only left the group would come back as `[erased]`, and the queue's form, a watch and the allowlist's form have no members to compare with. Not built. |
| Drop every draft at any erasure. | It is right, but one erasure would cost every analyst their unsaved work. Not built. |
| Send the browser the hashes of erased names. | The page would need the node's folding and its rules for word boundaries a second time, and could test guesses with no audit. Not built. |
| Let the node mask the drafts. | Chosen. |

## The design

Every answer carries the number of erasures that had ended when its call began. The start of the call matters: an answer that was
read before an erasure and stamped after it would pass for clean. A page that sees the number rise is read again, which takes at
most the five seconds between two polls of status. Each typed text has the number under which it was typed, and an older one goes
through `POST /v1/masked` before it is put back. That is the same function that masks a saved reason. A cluster forgets the hashes
after about twice its retention, so a draft that has slept for longer is emptied.

## What is left

A name in the address, as in a look-up, stays in the browser's history. Part of a name is not a name, and is not masked.
