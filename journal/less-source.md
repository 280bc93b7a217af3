# What can be removed?

The product had grown from 63,785 lines to 72,227 since `8be4673`, and everything together from 102,671 to 117,622. The aim was
to get back below that with no loss of behaviour. **That was missed by far**: about 1,350 lines went, and only 200 of them
were the product's. This entry says where we looked, so that the next search can look elsewhere.

## What went

| What | Why it could go |
|---|---|
| Six studies: `commit_rate`, `rates`, `store_bench`, `costliest`, `sweeps.py` and `compression.py` | Their questions are closed, or another benchmark asks them. They were four fifths of all that went. They run at `55469ab`. |
| The wrappers of `np.save` and `np.fromfile` | Two mechanisms did one job. See below. |
| Eleven descriptions of an array of bytes | `ArraySpec::of_bytes` |
| Three benchmarks' own ways to start a pool | They use the tests' harness. |
| `Disk::rename`, in the real disk and the simulated one | Nothing renames a file. |
| Matches on an answer's kind, tables and `Display` by hand | `unpack!`, `table::print`, and derives |

[system-calls-on-views](system-calls-on-views.md) kept the wrappers for a notebook that `saltpan exec` did not start. But such a
program loads the preload library late, and that hooks `fread` and `fwrite`, which is what NumPy calls. The tests now run both ways.
One case changed: with `SALTPAN_PRELOAD=none` and no kernel faults, `np.save` of a view raises an error, and `np.fromfile` does not spill.

## How dead code was looked for

`pub` hides an unused item from the compiler, and so does a serde derive, which uses every field. So we made a throwaway copy of the
workspace as one program: each crate but `preload` a module, `Serialize` and `Deserialize` derives that do nothing, and a `main` that calls the
real ones. The `dead_code` lint then sees everything. It found `Disk::rename`, and otherwise only what tests use or Clippy demands.
No dependency was unused. A search for similar passages gave 78 pairs, nearly all of them imports and derives.

Our guess that a fast-growing tree would be full of leftovers was wrong. The growth is features, and lies mostly in `preload` (1,600 lines),
`directory` (1,300), the Python package (1,200), `engine` (1,100) and `cli` (800).

## What stayed

| Candidate | Why it stays |
|---|---|
| The Fortran interface, generated from the C header | The generator would be no shorter. |
| The table of MPI calls | It is already one list, from which a macro makes the wrappers. |
| The codings of `transfer` and of the xarray backend | They must agree with different decoders, and have different optional dependencies. |
| A library for sizes | `parse-size` reads `4G` and `4GB` alike, and Slurm does not. |
| `turmoil` in place of the simulated network | Every seed that has found a bug would come to mean another run. |
| The allocator's check for a caller that reads a file | Without the preload library, it is what keeps `np.fromfile` from giving zeros. |
| One builder for the pools of the engine's tests, the gateway's and the simulation | They share four calls. Disks, clocks and networks all differ. |
| One function for the overlap of two ranges | It is spelt out in about twenty places, on one line each. No line would go. |

To get much smaller, the project would have to give up a feature. The search did not cover `memory`, the pager, half of `gateway`, or most of `engine`
and `consensus`, except by the lint and for similar passages.

## The time that CI takes

`.ci/run` now lints, builds the site and compiles side by side, without line tables, and installs the package once less. We expect that
to save two minutes of eighteen, but have not timed it on an idle machine.

- Running the longest Python tests first would gain little: 714 s against an ideal 667 s.
- More workers would make the tests that time a neighbour fail by chance.
- `test_scattered_updates_that_outrun_compaction` takes up to 285 s. Nine tenths of it is `y[points] = v`, whose 25,000 points each wait for a
  fault of 0.5 to 1.4 ms (on a busy machine). With fewer points the updates would not outrun compaction, so the remedy lies with the pager.

## At the end

The fixes for what [testers](trials-of-0.2.md) and the fault checks found, and their tests, came after this. Everything together is now about 120,200 lines.
