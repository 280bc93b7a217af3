# Many points in one call

The engine for xarray offered only outer indexing, so xarray read the product of all the times, rows and columns of some profiles, and picked its diagonal. 400 profiles took 8.6 s, and 2,000 did not finish.

| Option | Why, or why not |
|---|---|
| A range for each profile | A transaction has at most 16,384, and each frame is decoded once for each profile in it. |
| Index a view | A lost byte is a SIGBUS, each point costs a page, and the order is the user's. |
| An offset for each element, sorted | 16 bytes and more for each value of 4: too much for a stand-in at 100,000 profiles of 50 levels. |
| **Two sorted lists of offsets, whose sums are merged in Rust** | The lists take memory by their lengths, not their product. Runs reach the node in the array's order, so a frame is decoded about once. |

Only the last was built. It uses the call that the pager has for scattered pages, so the node did not change.

`bench/profiles.py`: 830 MB of noisy floats with 50 levels, on four nodes of 2 GiB, on a crowded machine. Microseconds for each profile, in three runs; only the first was cold.

| | 400 profiles | 100,000 |
|---|--:|--:|
| A loop of copy calls | 7,700; 8,200; 8,900 | |
| `vindex` | 1,950; 620; 590 | 5.0; 5.8; 5.2 |
| xarray | 1,880; 540; 380 | 37; 37; 21 |

The aim was a tenth of the loop's time at 100,000. At 400 nearly every value has a frame of 64 KiB to itself. xarray is slower at 100,000, probably since its lazy layers broadcast the positions to the result's full size before we see them.
