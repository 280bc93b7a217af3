# Last copies outside the pool

**Problem.** Three acts cannot be undone: an export replaces a file, a user deletes files after `stage --keep` or `archive`, and the pool deletes a store.
Each rested on weak evidence, a path or an earlier look (K106, TIR8, SIB6, TIR14, K110, K102).

## Is this the file that a table names?

| Option | Result |
|---|---|
| Paths, and the mount table | What 0.4 did. It misses hard links, bindfs, sshfs, and NFS from the same host. |
| The node looks for the export's temporary beside each source of that name | Exact for mounts, but blind to hard links, and it lets users probe folders as the node's user. Not built. |
| Skip the fingerprints for a file with one link on a local mount | Unsound: the *node* may be the one that sees the file through NFS. Not built. |
| **Size and mtime, with the inode, or else with the name and ctime** | Chosen. Times are compared in whole seconds if either side has no fraction. Names are used only where the path lies in no archive. |

It can take two files for one if they have the same name, size and instant of writing, and the second lies outside every archive. That refuses an export, and loses nothing.
A lost table still stops only exports under an archive (AVT5): its array cannot be read anyway, and one loss would otherwise stop every user's overwrites.

## Can the files go?

`tests/archives/test_model.py` runs random commands, deletes all that each has declared free, and reads everything from its files.

| Option | Result |
|---|---|
| A warning at the end | A script that runs `stage --keep && rm` does not read it. |
| Fail at the end | The second run finds nothing in place and succeeds, so a retry loses the snapshot. |
| **Refuse at the start, and look again at the end** | Chosen. A refusal changes nothing, so it repeats. |

Open views do not count. They have no name to give, the caller's own notebook would be one, and they fail loudly without losing anything saved.
The pool's own stores do not count either, since it keeps each while anything maps it.
Files are compared by fingerprint, so another import of the same file counts. The directory knows only which arrays have mapped a series and when it was last overwritten, so it may name a snapshot that needs none of the bytes.
