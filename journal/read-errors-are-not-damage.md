# Telling read errors and torn writes from damage

## The problem

Testers lost every open window in three ways without harming a confirmed byte: two seconds of read errors, read errors at a start, and a
power cut that tore unconfirmed bytes. They also cut confirmed bytes off a log without its being noticed. Each time the node had guessed.

## How far a log was confirmed

| Option | Outcome |
|---|---|
| Excuse more shapes of a torn end | Every shape that is excused can also be a real loss, so it trades one fault for the other. Not built. |
| Put the count in the next frame | It needs no sync, but the last batch is then never covered, and a file that is cut short loses the count too. Not built. |
| Sync the count together with the log | A power cut can keep the count and tear the batch, which then reads as damage. Not built. |
| Note the count in the database after the log's sync | Chosen. The column was there already, so release 0.5.0 reads it. |

For three windows with a batch of 50 kB each, in three runs of 500 commits on a shared machine, the median commit took
1.9 to 2.6 ms before, and takes 2.9 to 3.5 ms. Its processor time rose by about 0.4 ms, from 1.2 ms. Small windows are unchanged. A new log is now
listed with its first batch, which saves a sync there.

## Whether the database is damaged

SQLite turns a failed read into "database disk image is malformed", and Python does not show the system's error.

| Option | Outcome |
|---|---|
| Try a few more times, or read the file once and then ask SQLite again | With errors that come and go, some try ends in a false verdict. Not built. |
| Check a copy in another folder | The copy's reads can fail too, and it holds messages that an erasure would not find. Not built. |
| Read the file and its write-ahead log in Python, and check them in memory | Chosen. A failed read raises, and nothing can fail after it. It takes 40 lines to apply the log, and memory for two copies of the file. |

The same copy gives the sound rows to a new database. A running node knows what it should have, so only windows that are short count as
damaged. At a start it cannot know, so it counts as emptied, but still offers what it has. If the list of logs is lost too, each log is matched
to its window by a checksum, which the window seeds.

A log that cannot be read at a start keeps its noted count, and is scanned when it is next needed.

## What was left

The end of SQLite's own log can still be lost
unnoticed while a node is down. That is the same as an old image, and [is noticed if a mate was missing](bugs/two-old-images-sealed-short-windows.md).
