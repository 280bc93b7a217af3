# What the fixes cost the campaign

`saltpan bench campaign --sweeps 6`, with and without `--team`, on an otherwise idle 32-core AMD EPYC virtual machine. The two commits ran in turn, three times each. All twelve runs were right to the bit.

| Seconds | `bfc7fe74` | `a1bb5b2a` |
|---|---|---|
| Stencil | 11.00, 9.67, 11.45 | 12.00, 10.02, 9.48 |
| Stencil, as a team | 10.73, 10.02, 10.21 | 12.45, 10.55, 10.43 |
| Clustering | 3.88, 4.89, 3.32 | 3.31, 4.21, 3.18 |
| Clustering, as a team | 4.13, 3.27, 4.34 | 4.69, 3.39, 3.53 |
| Both campaigns, whole | 44.6, 41.5, 45.9 | 50.0, 43.4, 41.6 |
| Their CPU time | 626, 578, 598 | 639, 597, 566 |
| Waiting for the host's processors | 129, 58, 99 | 178, 67, 6 |

The whole shows no cost beyond the noise, which follows the host's load. The team's stencil was slower in all three pairs, by 2 to 16%. [The mount's cost](whole-reads.md#cost) is measured apart.

## After the later fixes

The same commands and method, with `00a13f5d`. All twelve runs were right to the bit.

| Seconds | `bfc7fe74` | `00a13f5d` |
|---|---|---|
| Campaign | 19.34, 19.86, 17.38 | 17.45, 17.75, 14.10 |
| Campaign, as a team | 19.25, 18.57, 18.73 | 16.51, 16.77, 18.21 |
| Both commands, whole | 54.4, 52.4, 50.1 | 50.2, 50.5, 47.3 |
| Their CPU time | 587, 568, 542 | 581, 553, 556 |
| Waiting for the host's processors | 3.0, 2.0, 0.8 | 1.5, 0.9, 1.1 |

This shows no cost. The fixes ran second in each pair, and the CPU times overlap, so it is no evidence of a gain. The campaign has no faults and writes no files, so it does not measure the checks of a restart.
