# The first testers' scripts, run again

A developer (a model) ran all 118 scripts of [the first testers](testers.md) against `ee219fba`, as root and with the system's Python, at a load of 60 to 330.
113 pass, and so do all 118 controls. **No bug that was called fixed showed.** The other five are known issues:

| Id | What the script saw |
|---|---|
| BAK2 | 320,000 written bytes came back as 32,000,000, and the owner's restore raised `NoSpace`. |
| BAK3 | A restore that adds nothing raised `NoSpace`. |
| BAK10 | The operator's snapshot raised `NoSpace`. |
| RCD4 | `truncate` of rows that are not locked was turned down. |
| LED4 | A batch of 5,086 pieces was refused after 8.6 s, in one run of two. |

FIL3 and KN5 pass, although they are listed: what remains of each needs another trigger than its script's.

Ten scripts could not tell at first, for want of set-up, and then gave the results above:

| Ids | What they need |
|---|---|
| BAK2, BAK3 | A Python that other users may read |
| BAK6, BAK7 | The Python package of 0.2, and not only its command. `saltpan upgrade` now refuses their pools, so they go on under 0.2. |
| REV1 to REV5, REV8 | The repository, for `deploy/slurm/` |

At `2b96f362`, after further fixes, 114 pass, and so do all controls. BAK2, BAK3, BAK10 and RCD4 show as before.

It was not checked that a script which passes still reaches the moment of its fault.
