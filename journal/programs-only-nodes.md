# How does a login machine join without the pool coming to depend on it?

Scientists work in JupyterHub on machines that reboot, freeze and run out of memory. As an ordinary node, such a machine takes shards and may take a vote, and each of its absences is a loss.

## What it is to the directory

| Option | |
|---|---|
| A drained node | It already counts for nothing. But it refuses writes, and `undrain` or a restart puts it back. |
| A member that offers no flash | That is a directory-only node, which is *preferred* as a voter. |
| A client that talks to a node over the network | Views need shared memory and a pager on the same machine. It would be a second gateway. |
| **A member with no flash and a flag** | `Member::keeps_nothing` is true of it and of a drained node, and replaces the tests for `Drained` wherever the reason was "it may be switched off". |

Offering no flash was enough for placement, repair and free space. Reading every use of the membership found six more places where it would have counted:

| Where | What would have happened |
|---|---|
| The panel of non-voters that records a commit while two voters are down | Login machines that went down with two voters would have stopped all commits. The leader and the recovery poll now both leave them out, as they do drained nodes, so they still agree on the panel. |
| The leader's narrowest coding, smallest extent and shortest repair grace | Each is the least over all heartbeats. A login machine with little memory, or `data_shards = 1`, would have shaped everyone's stripes. |
| Shards that a converted node still has | It would have been taken back as the holder of a lost extent. It now hands them on, by the code for drained nodes. |
| A team's three homes | They are chosen by hash among the members, so a job that never ran there could have lost them. |
| A writer with no seat on the rings | All such nodes would have written to each ring's first copyset. Each now borrows a member's seat, by rendezvous hashing. |
| `status`, three alerts, and an import's check for room | They counted it as down, as slow, as a third domain, or as flash of unknown size. |

## Turning it on for a node that has shards or a vote

| Option | |
|---|---|
| Take the node's word | Three nodes would become two, and two copies would count as full protection. |
| Refuse to start, as `directory_only` does | The check reads the node's own disk, so a wiped node passes it. And a setting that is rolled out to three nodes by mistake stops them all. |
| Drain it by itself | A drain turns writers away and may wait for days. Nobody asked for that. |
| **The directory grants it only to a new or a drained member** | Any other joins as it was, with `ProgramsOnly::AfterDrain`, and `status` says what to run. The end of its drain converts it. |

A node that is converted in a large pool gives up its seat, so the rings are laid again and some shards move home. That is the price of one conversion, and a directory-only node pays it too.

Spills go to its own flash, as on any node: the directory never knew of them. Scratch arrays go to a storage node, so they outlive the login machine.
