# What each set of testers found

Each tester is a model that wrote none of the code. A find repeats on the real programs, and has a control that passes.

| Commit | Part | Minutes | Ids | Loss | Wrong | Security | Crash or hang | Other | Caused by a fix | Siblings of fixed bugs |
|---|---|---|---|---|---|---|---|---|---|---|
| `bfc7fe74` | The core, by a recorded check | 55 | CHK | 0 | 1 | 0 | 1 | 2 | | 0 |
| `bfc7fe74` | C, Fortran, MPI, and connectors under cuts | 40 | CNX | 1 | 6 | 0 | 7 | 2 | | 2 |
| `bfc7fe74` | The operator's tools | 45 | ADM | 3 | 7 | 2 | 0 | 4 | | 2 |
| `1571f8b6` | Format 9, drives, batches and doubts | 30 | COR | 0 | 1 | 0 | 1 | 2 | 3 | 1 |
| `5c21e429` | Imports, small views and `read` | 15 | IMP | 2 | 5 | 0 | 0 | 2 | 5 | 4 |
| `1c72cde0` | Restarts of jobs | 20 | RUN | 0 | 4 | 0 | 0 | 4 | 5 | 3 |
| `1c72cde0` | Labels and rights | 20 | DAT | 1 | 2 | 3 | 0 | 4 | 6 | 4 |
| After `f7185a01` | The mount and pins | 25 | MNT | 0 | 2 | 0 | 0 | 4 | 4 | 2 |

The recorded check had seven seeds, 5 to 16 nodes, several users, 134 faults and 21,000 commits. It lost no confirmed commit, and showed only CHK4.
It covered transactions, views, snapshots, recovery and quotas, and did not reach jobs, MPI, the connectors, imports, the mount or upgrades.

No tester has yet tried the fixes of the last five sets' finds, nor those of most ADM, CHK and CNX bugs. The fixes of doubts, deadlocks, STR4, DIR60, BAK7, KN4 and
the identity of jobs were only read.
