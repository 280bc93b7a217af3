# The new data path and commits by node, timed together

Most of these changes were first measured on a crowded machine. This is `7f8b8a65` against `1b35f8d7`, in turn, on an idle virtual machine with 32 cores of an AMD EPYC. Every answer that was reached was right.
The host took 1,565 processor-seconds from the first old run, over 30 from each third run, and 5 or fewer from the others.

| | `1b35f8d7` | `7f8b8a65` | Aim |
|---|--:|--:|--:|
| Campaign, six sweeps, s | 25.0; 14.3; 14.4 | 14.0; 14.1; 14.9 | 0.6 of the old |
| … with compression off | 51.2; 33.9; 37.7 | 37.8; 36.6; 47.4 | 0.5 |
| … with `--memory 1GiB --field 4GiB` | 12.3; 7.7; 9.2 | 8.8; 8.5; 9.7 | |
| 12 processes write noise: CPU-s for each GB | 5.64; 5.26; 5.26 | 3.72; 3.63; 3.98 | 0.4 |
| … GB/s | 1.96; 2.15; 2.11 | 2.99; 3.05; 2.70 | 3 times |
| 12 threads: CPU-s for each GB | 4.77; 4.66; 4.66 | 3.90; 3.95; 3.88 | 0.4 |
| … GB/s | 1.87; 1.92; 1.87 | 2.42; 2.45; 2.36 | 3 times |
| 4,096 ranks × 10 begin and end a step, the worse of two, s | –; 11.4; – | 1.25; 1.24; 1.45 | 1.5 s |
| … and read it back | –; 9.4; – | 0.89; 0.85; 1.03 | a tenth |
| … another user's 99th percentile, ms | –; 60; – | 74; 79; 93 | 100 ms |
| … mean extent, MiB | –; 0.022; – | 0.02 in each | 32 MiB |

The writers ran as `taskset -c 0-11 python bench/node.py --mib 2048 --memory 8GiB --cases noise-on --phases write --shapes threads,procs`, and none was killed for memory, old or new.
The ranks ran as `python bench/ranks.py --steps tt`. A dash is a run that was stopped after 45 s.

- **The campaign has not moved**, although a written byte costs a large node up to 30% less. In the two undisturbed pairs it is 5 to 10% slower on nodes of 1 GiB, which is where huge pages start, and 8 to 26% slower with compression off.
  So those passes are not what limits it. The next step is to measure its waits on an idle machine, before any further pass is trimmed.
- **Packs hardly formed at this size.** With 2,048 ranks of one variable the mean extent was 0.9 MiB, in one run. So the gain here is probably from the index of boxes and the grouped calls, and packs have yet to show theirs.
