# Lending by modes

A server lends its user's rights to whoever has the URL. Moving, deleting or naming an array needs no right to read it, so a colleague can arrange that a private one is
served. The first rule recorded who had moved each array. It failed in five ways, since a rollback (SVT4), a backup (OTL13), a replacement (SIB4) and an upgrade (K130)
lose that record, and a deletion (SHR2) makes none.

| Option | Result |
|---|---|
| Carry the mover through every copy, manifest and replacement | Not built. It mends neither a deletion nor an old pool, and each new way of copying is a new case. |
| Lend an array if all who may *write* the groups may read it | Not built. It refuses less, but a `cp` or a later `chmod` of the group takes its writers away and leaves the array. |
| Lend it if all who may *read or write* the groups from the served one down may read it | Chosen: `files/audience.rs`. It needs no history. |

An inherited coordinate must also be open to those who may write what names it, or a group up to its own. An export has no URL, so there the naming variable stands for
the served group; a wholly private variable and its coordinate in an open group still export. Movers count only for the served name itself.

The server asks the same of the version's guards for each chunk, so an owner's `chmod` and `purge` reach it (SHR4). That is one more query for each chunk, which has
not been timed. A flag on the begin would save it.

**Cost.** A variable of mode 600 or 640 in a group of 755 is left out, and named in `saltpan_left_out`. A private import in place was such a dataset, so it now closes its groups too.

**Test.** In `tests/security/test_marks.py`, three users make random calls while a server runs. After each, no marked value may come through the server, a partial export,
a snapshot or a read.
