# SRV20: a colleague moved a private array into a served group

**Found by** a developer (a model), as a sibling of [SRV1](other-users-in-schedules-logs-and-stores.md).

**How it showed.** A move needs rights to the two groups, and none to the array. The server then read it with its owner's rights, for anyone with the token.
Moving a group that holds it, swapping the served group, or moving in a public array along a private coordinate did the same.

| Option | Verdict |
|---|---|
| Refuse such moves | A group's move visits none of its arrays, and tidying a project's group is ordinary work. |
| Serve only what all who may write the group may read | It refuses one's own private array in a project's group. |
| Fix the private arrays when the server starts | The move can come before the start. |
| The directory judges each array in a listing | That costs a walk to the root for each. |
| **Each node of the tree records who last moved it, and when; the server judges** | Chosen. An array is served only if all whose moves gave it its name may read it. They could have copied it there. |

A group's move counts only for what was under it by then. The owner's own move, even to the same name, therefore clears an array or a group.

**Cost.** Twelve bytes in each node of the tree. Only one of the mover's Unix groups is recorded, that of what they moved, so an array of mode 640 in another of theirs is left out, and named. Moves before format 10 are unknown, and trusted.

**Tests.** `tests/serving/test_reach.py`.
