# How does a mistake show in minutes?

**Problem.** `.ci/run` took 27 to 31 minutes on 32 cores, and there was nothing smaller to run. Of 57 marks of known issues, 32 were not strict, and none said what it raises.

## Where the time went

The Python tests took 9,800 s of wall time in sum, but only 5,000 CPU-s: they wait for leases, disks and each other. They ran as two suites in turn, on 6 and then 8 workers.
One pass on 14 workers took 13 minutes beside other work that kept the load near 60, and no test failed for its timing.

| Option | Result |
|---|---|
| One pass, with a worker for every two cores, beside the Rust tests | The simulation's tests start some 600 threads, and the load reached 170. Two runs had no failure from that, but in the third a large commit ended in `OutcomeUnknown`. |
| The same pass, and the Rust tests after it | Not run. The load still passed 140 once they had ended, while the host took a fifth of the processor, and that commit failed on `1b35f8d7` too. |
| **One pass with a worker for every four cores, and the other suites after it** | Chosen, since it is no more load than before. It will miss the aim of 20 minutes, and has not been timed. |
| Share pools among more tests | Not done. Three fifths of the tests already do. The time is in those that harm their pool, and cannot. |
| Run the tests that time a victim beside the others | Not done. They failed whenever they were tried on a loaded machine, so they still run alone, last. |
| One `cargo build` for the wheel's five parts | Not done. `pip` builds them in turn, which is the longest step of a fresh build, but the portable wheel is made the same way. |

Nothing is compiled while a pool runs. `make check` runs the lints, the Rust tests that need no pool, and the Python tests that share one. `make demo` builds two programs, and no Python.

## Known issues

Each test of an open bug was run two or three times, and what it raised was recorded. A mark is now strict, with that exception, unless it says `shows="often"`: those depend on
memory pressure or on a race, and may pass. `shows="rarely"` moves a test to `make test-rare`. DIR31 passed in one run of two, and ST47 in its only one.

## A test that failed now and then

`test_exiting_children.py` over websockets raised `TypeError` as its Dask cluster closed. Dask's websocket reader takes a close between two frames for a frame of `None`, which a
fake socket reproduces without saltpan. The test now turns that into the closed connection that it is, in its own process only. Its assertions are unchanged.

## What is missed

With 8 workers, `make check` had passed its lints, its Rust tests and 77% of its Python tests when it was stopped at 290 s. So it misses five minutes.
Its tests are light, so more workers are the next thing to try. The commit that was starved takes 4.1 s on `1b35f8d7` and 4.3 s now, on a quiet machine.
