# Every test in twenty minutes

**Problem.** `.ci/run` took 50 minutes on 32 cores, at a load of about 15. Its phases ran one after another: all builds, 6,000 Python tests on eight workers in the order of their files,
the planted bugs and the lowest versions, the Rust tests, and the timed tests. No test could be dropped or shortened, and the product's timers had to stay.

All figures here are from a machine that eight other developers (models) were using, at a load of 80 to 250. So times are too long, and CPU times are those of shared hyperthreads.

## Where the time went

| | Tests | Seconds, summed | CPU seconds | Written |
|---|--:|--:|--:|--:|
| Python, on 12 workers | 6,181 | 21,500 | 12,600 | 450 GiB |
| … those under 3 s | | 3,000 | 1,600 | |
| Rust: the simulation's seeds; consensus; the engine; the rest | | | 2,200; 380; 420; 400 | |
| Builds: the wheel; the Rust tests; release 0.2 | | | 1,550; 2,500; 280 | |

- A Python test uses 0.6 of a core on average, so eight workers could not fill the machine.
- **Two builds hid inside tests.** The first test of the C library ran `install.sh` for 300 s, with rustc at full priority beside the pools, and the hostile user's test built its program. Both are now built first, in `target/tools`.
- **Fixed costs are small.** A pool of three or eight starts in 1 s, most of it waiting, and stops in 0.05 s. Sharing more pools would save a tenth, and couple the tests. A worker collects for 25 s.
- **The disk is not the limit**, if the bulk tests are spread out. It wrote 1.6 GB/s, so 450 GiB are five minutes. One test writes 1.1 GB/s.

## The wheel

setuptools-rust makes one cargo call for each of the five artifacts. Each enables slightly different features of `serde_core`, `rustix`, `syn` and others, so our own crates were compiled up to five times, in turn.
`setup.py` now calls cargo once. By `cargo tree`, the preloaded library gains no crate from the union, only features such as `libc/extra_traits`, and it still links to libc and libgcc alone.
The gain was not timed by itself. The wheel has a virtual environment with only setuptools, so that cargo does not wait a minute for pip.

## The queue

| Option | Why not, or why |
|---|---|
| `--dist worksteal` on more workers | It runs neighbours in a file together, which are the bulk tests, and may start a test of three minutes last. Not tried. |
| A semaphore that heavy tests take in their worker | The worker idles while it waits. Not built. |
| cargo-nextest | It would have to be compiled in each fresh run, and the simulation limits its memory by a lock within one process. Not tried. |
| **A scheduler for xdist** | Built. A worker starts a test only when it is sent the next one, so the scheduler can hold a test back. It follows a long test with a short one, so nothing long waits behind another. |

Replaying the first 20,200 s of those costs through the queue gave these lengths, in seconds:

| Room for heavy tests | 24 workers | 28 | 32 |
|---|--:|--:|--:|
| 16 cores, 400 MiB/s | 964 | 961 | 963 |
| 16 cores, 800 MiB/s | 842 | 724 | 633 |
| 12 cores, 600 MiB/s | 844 | 725 | 684 |

We took 24 workers, 16 cores and 960 MiB/s, for the slack. A test's nodes leave their parent, so their use is read from `/proc`, by the worker's name in their environment. A cgroup for each worker would be exact, but needs root.
The first meter counted a child twice if it ended during a sample, and then charged the next test nothing.

The Rust tests do not all run at idle priority, as first planned: those of the client, the gateway and the network have real deadlines. The simulations are nine tenths of the work, and have none.
The tests that time a neighbour's commits still run alone.

## What more workers and a new order showed

| Find | Remedy |
|---|---|
| **Linux shares cores among sessions** (autogroups), and each stand-in starts one. So all the workers together, with the history checker's nodes, had the weight of one node. | Each worker starts a session, and the queue passes Ctrl-C on. |
| A node's log showed connections from another test's pool, whose stopped node had had that port. We estimate three forced moves in a run. | `SALTPAN_PORTS`, and 64 ports for each pool. A network namespace for each worker needs root, and would change what MPI and pip see. |
| Only 45 processes could reserve ports for clusters. | 90 can. |
| A test under another user's id could import only what earlier tests had imported. We ran 866 such tests each in a fresh fork, in a checkout that only root can read: three made xarray forget the `saltpan` engine, for every later test too. | Imports and the search for entry points read files as root. |
| An array that fits spilled now and then. | [A fault of the node's](unexplained-failures.md#an-array-that-should-fit-spills-now-and-then). |
| The gateway's `sweeps_keep_a_fixed_part_and_waste_no_prefetch` read 155 blocks in one run of 14, where it allows 154. Each sweep reads exactly what the cache lacks. The cache has 26 blocks, but 25 for 0.6 s after the test's writer has gone, and a quick run ended within that. | The test waits for a new counter, `cache_capacity_bytes`, to reach 26. Its bounds and its sweeps are the same. 120 of 120 pass. Warming the cache with more sweeps instead gave 165 every time. |

## The first whole run

It began at `e4d9e49f`, from a fresh clone, with 28 workers in one session. Others took about a third of the cores.

| Phase | Minutes |
|---|--:|
| Packages and builds, until the queue began | 4:50 |
| The queue: 6,451 tests, 26,100 s, 14,600 CPU seconds. The lowest versions took a minute beside it. | 16:07 |
| The rest of the Rust tests, which had found few idle cores | 6:26 |
| The timed tests | 2:15 |
| All | 29:40 |

**So the twenty minutes are not yet shown.** On a quiet machine we expect three minutes of builds, eleven to thirteen for the queue with the Rust tests beside it, and two or three for the timed tests. No whole run was made on two cores.

Seven tests failed. Five had fallen behind the product, or showed documents that had. The other two were stalls of 3 s:

- In the history with walks down columns, four begins timed out at one moment, with no fault to blame. Its eight nodes and all its clients had 0.7 of a core together. That led to the find about sessions.
- In `test_pending_messages_may_exceed_memory[control]`, node 0 fell silent and lost its lease, so the commit was refused. We had just raised the weight of the run's session by hand, and with it that of its compilers.
  That may have been the cause. It passed 30 times of 30 afterwards.

A second run, with 24 workers in sessions of their own and a few cores of other work, took 4:00 for the builds and 13:51 for the queue. The Rust tests then needed six minutes more, since at idle priority they had hardly
moved, and cargo runs their programs in turn. Running the three long ones side by side is the next thing to try. One test failed, because its worker had spilled earlier and so passed `no_new_privs` on to a set-group-ID program.

`costs.tsv` has the shorter of each test's two times. The checkers' runs use whatever cores they get, so they are entered at 2.5 cores, which is an estimate. `make costs` after a quiet run replaces all that with measurements.
