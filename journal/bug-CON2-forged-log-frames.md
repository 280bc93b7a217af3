# CON2: a refused request's bytes could pass for frames of the log

**Found by** the independent review of `817c83f`.

The same bug as [SEC1](bug-SEC1-forged-log-frames.md), reached through an entry instead of a snapshot. That page has the cause, the fix, the cost and the tests.
