# What the first fixes of 0.5 cost

The fixes are kept. `69f5570e` (0.4) and `bbac4071` ran in turn, three times each, on a virtual machine with 32 cores of an AMD EPYC. Each pool was eight stand-ins of 256 MiB, and every answer was right.

| | 0.4 | `bbac4071` | Ratio of medians |
|---|--:|--:|--:|
| `bench/small_operations.py`: a 4 KiB commit from C, µs | 3130, 3402, 3350 | 4234, 3920, 3969 | 1.18 |
| From Python | 3730, 4080, 3856 | 4642, 4540, 4317 | 1.18 |
| The same syncs by bare processes, as a control | 1044, 1067, 919 | 1067, 1043, 1126 | 1.02 |
| `bench/unsaved_steps.py` on 16 ranks: an empty step with `save_every=100`, ms | 1.19, 1.32, 1.18 | 2.17, 2.09, 2.04 | 1.76 |
| An empty step that saves | 10.08, 9.98, 10.13 | 12.99, 11.96, 11.53 | 1.19 |
| A sweep with `save_every=100` | 12.82, 12.87, 11.64 | 20.60, 15.81, 15.23 | 1.23 |
| A sweep with `save_every=10` | 18.28, 17.84, 17.06 | 27.21, 21.67, 21.25 | 1.21 |
| A sweep that saves | 51.57, 51.55, 50.65 | 74.08, 56.84, 53.72 | 1.10 |
| `saltpan bench campaign --field 4GiB`, s | 73.6, 47.7, 48.4 | 56.1, 53.2, 40.8 | Cannot tell |
| With `--team --kill-two` | 68.4, 61.0, 61.6 | 68.7, 54.3, 52.7 | Cannot tell |

The campaigns' times follow the CPU time that the host took away, which was 2 to 830 s in a run. Smaller controls were 8 to 22% slower in the new runs too, so a part of the commit's cost may be the machine's.

The causes were not measured. The likely ones are the query that each unsaved step now makes for its version (K113), and the check of [live holders](live-holders.md) at each end call.
A later commit calls each holder only once for ranks that end together, and has not been timed.
