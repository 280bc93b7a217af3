# Where the documents contradicted each other

An independent tester (a model) listed fourteen at `bfc7fe74`. They were settled by reading the code, its tests or the more exact document.

| Subject | What holds | Changed |
|---|---|---|
| Reserved attributes | `_ARRAY_DIMENSIONS` is refused, so that an old program does not lose its axes in silence. | The guide |
| A lease after a crash: 1 s or 4 s | A probe can end the lease early. An open batch outlives that (`Maintenance::Exit`). | Restarts no longer calls the 4 s a lease |
| How long a dead node holds flash | Five minutes, or 75 s if it is known to have exited | Limits |
| Any two losses in a pool of three | That takes five nodes. | The guide and the design |
| An end call's 10 s on a starved machine | The promise stands, and KN23 is the bug. | |
| "A restart kills no program" | A crash loses spills and written views. | The changelog's heading |
| Whether `rm -r` is atomic | For up to 8,192 named groups it is one change. Only if that is denied does it delete the caller's own arrays, and it says so. | Limits |
| Whether a restore copies | It does, unless the owner restores. | The guide no longer said otherwise |
| A new array in a sticky group | Only the umask counts. | The changelog |
| Hostile users | The promise stands, and the README lists the bugs. | |
| How much flash users may fill | The figures are of different limits: shards, users together, and one user. They were not measured again. | |
| Unreleased formats | 4 to 7, but not 7.1 | The changelog |
| Abandoned stages | An import's stays for a day. | The guide and the design |
| `libsaltpan.a` | Only an MPI program needs `saltpan exec` with it. This was not run. | C and Fortran |
