# Three cliffs of xarray and Dask

`bench/xarray_cliffs.py` has 481 MiB on a stand-in of 256 MiB. The figures here are single runs at a load of 60 to 120, so trust the bytes more than the times.

## A monthly mean with flox did not finish

My first guess was that flox reduces along the last axis of a transposed array, and so thrashes the pager. A stack dump showed that it had not yet read a byte.
flox transposes the variable while it is still lazy. xarray turns a lazy transposition into a vectorized index, with a position for each value and axis, and we took those for 126 million scattered points: 3 GB of positions, to be sorted.
So the kind is any lazy `transpose`, and any selection of points that leaves a dimension whole, such as the wet points at all times.

| Option | |
|---|---|
| Offer xarray only outer indexing, as netCDF does | Profiles would again read the product of their positions ([vindex](vindex.md)). |
| Recognise a transposition when it is read | Not enough. Each further lazy layer writes the positions out, and decoding has one. |
| **Our own lazy layer, whose positions stay broadcast** | Chosen. A read whose positions each vary along their own axis is a slice, returned transposed with no copy. Other points are read box by box in the array's order, or by `vindex` if they are sparse. |

| With flox, now | s | MiB spilled | In RAM, s |
|---|--:|--:|--:|
| The monthly anomaly | 26.3 | 5,775 | 4.1 |
| A monthly `resample` | 34.2 | 2,367 | 0.8 |
| A rolling mean of five | 18.9 | 8,779 | 4.9 |
| The wet points | 2.6 | 428 | 0.2 |

That holds for xarray 2026.9. In 2025.1.0 every indexer copies its positions, so the answers are right but the cliff stays. The release that changed this was not looked up.

What is left is flox's own temporaries, several of them of 8 bytes a value. Without flox the mean takes 2.5 s, since xarray then reads one month at a time.
`groupby_bins("lat").mean(...)` is still stopped: flox flattens the array in Fortran order, which is a transposition of one spill into another, like `numpy.transpose` among [the ordinary programs](ordinary-programs.md).
Turning flox off for the user would change how their sums round, so it was not done.

## A time mean with Dask spilled many times its variable

Dask starts a thread for each core of the machine, and a stand-in has all 32. Each holds a chunk and about three temporaries.

| Threads | `array.chunk-size` | `chunks={}`: s; MiB spilled | `{"time": 30}` | `"auto"` |
|--:|--:|--:|--:|--:|
| 32 | 128 MiB | 32.5; 2,080 | 8.5; 1,483 | |
| 2 | 8 MiB | 1.2; 0 | 9.1; 942 | 1.5; 0 |
| 1 | 8 MiB | 1.7; 0 | 1.5; 0 | 1.9; 0 |
| **1** | **128 MiB** | as above | as above | 7.9; 1,441 |

So `saltpan exec` sets `DASK_NUM_WORKERS` on a stand-in, to one for each 256 MiB. A real node has the memory for its cores.

## A rechunk was slow

Setting the chunk size too looked free, and was not. Dask plans a rechunk in stages whose blocks keep to that size, and each stage is a pass of the whole variable through flash.

| One thread, to `time=-1, lat=6` | Stages | s | MiB spilled |
|---|--:|--:|--:|
| **128 MiB, the default** | 2 | 20 | 1,619 |
| 16 MiB | 4 | 67 | 5,189 |
| 8 MiB | 4 | over 70 | over 4,600 |
| 8 MiB, and a threshold that allows one stage | 1 | 37 | 1,086 |

One stage makes pieces of about 128 KiB, and smaller ones cannot spill at all. So the size is left alone, at the price of `chunks="auto"`.
A rechunk still holds the whole variable, which must spill once for each stage. Opening the dataset with the wanted chunks needs none.
