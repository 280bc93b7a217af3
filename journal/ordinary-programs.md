# Sixty-one ordinary programs

The pool exists so that programs need not be rewritten for data that does not fit. The campaign cannot show that: we wrote it, and it
walks forward. So [`bench/programs`](../bench/README.md#ordinary-programs) runs programs as their libraries' tutorials write them,
on 1 GiB in a stand-in of 256 MiB, as an unprivileged user. *T* is a program's time in RAM plus one read of its input at 1 GB/s.

One run of each, at commit 17136d0, on a quiet machine of 32 cores (AMD EPYC, Linux 6.18), with default threads:

```sh
python -m bench.programs --modes views --jobs 2 --most-seconds 70
python -m bench.programs --modes memmap --jobs 4 --most-seconds 30
```

To save time, two programs ran at once on views and four on memmap, and they were stopped at 70 s and 30 s if that came before 20 *T*.
Both favour views over memmap. [The results](../bench/results/programs.jsonl) are rounded, with the tiers' counters added up.

| | Views | `numpy.memmap` | Asked of views |
|---|--:|--:|--:|
| Right, in time | 51 | 19 | 61 |
| Within 5 *T* | 45 | | 55 |
| Wrong, or raised | 0 | 0 | 0 |
| Stopped for time | 8 | 12 | 0 |
| Killed for memory | 2 | 30 | 0 |

The goals are missed. Of the 19 that work on memmap, 9 are over a quarter slower on views, and two of those do not finish.

| Program | What is known |
|---|---|
| `numpy.gather`, `numpy.scatter`, `sklearn.split` | Random access. The first two fetch only pages, but one round trip at a time. The third shuffles every row. |
| `numpy.transpose`, `numpy.tiles`, `scipy.interpolate_track` | `x.T` had written 8 MiB when it was stopped. The tiles had read 18 times their input, and the track 4 times. |
| `sklearn.kmeans` | Stopped at 70 s, which is only 6 *T*, having read 45 times its input. It may well finish within 20 *T*. |
| `numba.longest_spell` | One thread walking columns. It took 9 s at 699b0b0 on a busy machine, so this may be a regression. Not explained. |
| `scipy.singular_values`, `sklearn.eofs` | Killed, on memmap too. With four threads they were only slow, so we suspect the buffers of 32 BLAS threads. |
| `numpy.correlation`, `numpy.trend`, `scipy.detrend`, `mpi.send_recv`, `sklearn.pca`, `xarray.monthly_anomaly` | Right, in 5.5 to 15 *T*. |

The first run, before the pager served strips and before the preloaded library, showed three causes, which that work then removed for
most programs: walks along time, system calls on views, and temporaries outside transactions. `xarray.moorings` was our own backend's
fault. It read each listed latitude in a pass of its own, and so decoded each compressed frame many times.

We dropped one program, `MiniBatchKMeans`, because it had not finished in RAM after 200 s, and put `GaussianNB` in its place. Nobody
outside the project's authors has added programs yet.

## The campaign's analyses, in plain NumPy

`python -m bench.programs.campaign --field-mib 512 --most-seconds 60`: one process on one stand-in of 256 MiB, against Dask's threads on
Zarr in the least memory that it survives. The field is the campaign's starting one, at an eighth of its size. One run each.

| Job | Views, s | Compression off, s | Dask + Zarr, s | Dask's memory | Views ÷ Dask (0.5 asked) |
|---|--:|--:|--:|--:|--:|
| Sections | 0.26 | 0.32 | 1.00 | 512 MiB | 0.26 |
| Density scan | 2.20 | 2.16 | 2.08 | 1 GiB | 1.06 |
| Clustering | over 60 | not run | 43.7 | 2 GiB | over 1.37 |

Dask is killed in the memory that the views have. With 2 GiB it can keep the whole field in the page cache.

## The second run

At ef53e00, with [the present pager](paging-credit.md), on a quiet machine of the same kind: `python -m bench.programs --modes views --jobs 3 --most-seconds 230`.
One run of each ([raw](../bench/results/paging.txt)). Memmap was not run again.

| | First run | Now | Asked |
|---|--:|--:|--:|
| Right, within 20 *T* | 51 | **56** | 59 |
| Within 5 *T* | 45 | **50** | 55 |
| Killed for memory | 2 | 0 | 0 |
| Wrong, or raised | 0 | 0 | 0 |

Three programs at once can lengthen *T*. With the lesser *T* of the two runs, the counts are 56 and 49. OpenBLAS now has two threads on a stand-in, and the two programs that were killed are only slow.

| Program | What the counters show |
|---|---|
| `numpy.transpose`, `numpy.tiles` | Stopped. Each pass needs more pages than fit. They had fetched 8 and 34 times their input, and the first had written 3% of its answer. |
| `sklearn.split` | Stopped. It shuffles a permutation that is too large for its heap. |
| `scipy.singular_values`, `sklearn.eofs` | Stopped, the second at 15 *T*. They had fetched 7 and 15 times their input, at under 200 MB/s, with a fault for every 300 KiB. Why their windows stay so small is not known. |
| `numpy.trend`, `scipy.detrend`, `sklearn.kmeans`, `xarray.monthly_anomaly` | 6 to 10 *T*. Their temporaries spill: they fetch 9 to 52 times their input, and write 7 to 19 times. |
| `numpy.scatter` | 5.8 *T*, with 164 faults. The node [decodes a frame for each point](fancy-indexing.md). |
| `mpi.send_recv` | 12 *T*, with a fault for each MiB that it receives. Not profiled. |

| The campaign's analyses, 512 MiB | In RAM, s | Views, s | Dask + Zarr, s | Dask's memory | Views ÷ Dask |
|---|--:|--:|--:|--:|--:|
| Sections | 0.01 | 0.58 | 1.00 | 512 MiB | 0.58 |
| Density scan | 1.45 | 2.10 | 1.95 | 1 GiB | 1.08 |
| Clustering (0.7 asked) | 20.8 | 78.7 | 38.7 | 2 GiB | **2.03** |

The clustering now finishes, and misses its aim. It takes 0.54 of Dask's time in RAM already, and on a stand-in its table of cells spills, and is read again in each iteration.

**Its centres differ from Dask's**, by more than the benchmark's 1%, and that first looked like a wrong answer. But scikit-learn sums in `float32`: in RAM too, two of its eight centres
are far from those that it finds in `float64`. The benchmark now also runs each job in RAM, and the answers on views match those.
