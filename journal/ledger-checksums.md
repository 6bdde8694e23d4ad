# Checksums in the ledger's values

## The problem

etcd's pages have no checksums. A test changed nine bytes in a running member's database, and the next read returned them as the value. Members
compare their databases only now and then, so a wrong calendar or list of tokens could be served for ten minutes.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Read every value from two members | It needs no new format, but doubles the reads of the one part that does not grow with the cluster. |
| A header with a checksum | Release 0.6.0 could not read it. The program that runs an etcd member reads the tokens' table too, and finishing an upgrade does not check that program's release. |
| The checksum under a second key | A swap takes only 128 keys, and every scan and delete would have two ranges. |
| **A trailer of JSON's white space** | Chosen. Older readers pass over it, so JSON is protected even while they run. It costs 40 bytes a value. |

The trailer has a fixed mark and 32 digits, and either one shows that a value has it. With the mark alone, one flipped bit there would have made the value
pass for an old, unchecked one. A test flips every bit of four values, and each is noticed. The sum covers the key, which can rot as well.

A failed check counts as no answer from that member, so the gateway's existing fail-over asks the next.

## What is left

Writing every old value again would change revisions that running code compares. The migration rewrites only the tokens, the rosters and the list of restores,
which might otherwise never be written again. Other plain values change or expire, and encrypted ones already fail to decrypt if they rot. A revision's own bytes are not covered, since the writer does not know them.
