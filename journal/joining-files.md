# Loading many files as one dataset

Sixty terabytes arrive as thousands of files. In 0.1 each needed its own `saltpan import`, at 11 MB/s for files of 5 MB, and the
result was thousands of datasets. `import FILE... NAME --along DIM` checks all the files, builds whole arrays under a hidden name,
and publishes them with one rename.

**The pool is the work queue.** The files are cut into tasks of about 128 MiB, and each task has one byte in a staged array. The
lock on that byte says that someone is at it, and its value that it is done. Locks die with their process, so one mechanism gives
`srun`, Dask, local processes and resuming after a kill, with no channel between the processes. The hidden name is a hash of the
command and of the files' sizes and times, so a changed file starts the import afresh.

We considered a batch instead. It dies with the process that opened it, so it cannot be resumed. An append therefore stages the files
as a new dataset would, and then copies them once more in one transaction. That is right for a month's files, and slow for a decade's.

**Files that differ.** If all files encode a variable alike, raw values are copied, and xarray is not even imported. Otherwise it is
stored unpacked, since choosing one file's packing would round the others again. Conversions go through the check of
[xarray-writes.md](xarray-writes.md). A variable that lacks the dimension must be equal in all files: keeping the first file's would
lose the others in silence.

**Speed.** 200 netCDF-4 files of 5 MB, against one file with the same 954 MiB, into eight stand-ins. Two runs each, on 32 cores that
were shared with other work at a load of 100 to 240, so only the ratios mean anything.

| Copying | One file, s | 200 files, s | Rate ÷ one file's |
|---|--:|--:|--:|
| Four threads | 1.8, 1.4 | 5.3, 4.9 | 0.34, 0.29 |
| Four processes (the default, given 2 GiB of memory) | 2.6, 2.4 | 3.9, 4.4 | 0.67, 0.55 |

We expected the commits to be the cost. A profile showed half the time in opening files: 6 ms each, once to check and once to copy,
in a library that serves one thread at a time. The goal of 0.8 is missed. Under `srun` only the first task's machine checks the files.

## Dask and a dead node

A task that finds its own node gone closes its worker and asks to be rescheduled (`python/saltpan/_dask.py`). Rescheduling alone would
hand the task back to the same worker. If every worker closed, the computation would wait for ever, so a worker first asks the others
whether they reach the pool, and raises if none does.

Two gaps remain. A worker that meets its first array after its node has died cannot unpickle it, unless it is a stand-in. And a
nameless snapshot is still kept only by the process that opened it, so a computation must keep its dataset, or use a named snapshot.

## An append's room

An append staged its steps, so that many processes could copy and a killed one resume, and then copied them to the stored arrays in one transaction. That took their room twice, and wrote them twice.

| Option | Against |
|---|---|
| Copy from the files inside the commit | One process, and nothing to resume. |
| Free each staged part as it is copied | Still writes twice, and a kill in between loses the finished tasks. |
| Share the stored bytes with the staged array, and rename that | The array gets another identity, so its open handles break, and only its owner could append. |
| **Lend the staged array to a batch, as a delayed xarray write does** | A revision that moves bytes can change no existing entry. So an append that also replaces steps, adds a variable or widens a range still copies. |

The staged array has the whole new length, with nothing in the stored rows. So its entries keep their offsets, which matters since tiles cannot be shifted. An append in place now takes the same way, and so has helpers and resumes.
