# An audit by someone who wrote none of it

The code was read for anything that could lose data or give a wrong answer, and the interface was tried sentence by sentence.

## `np.fromfile` returned zeros

The kernel cannot write to a spilled array, so `fread` fails with `EFAULT`. The guide said that `np.fromfile` might then return
a short array. It was worse: with no `count`, NumPy ignores how much it read, and returns the **full length, all zeros**.
`y[:] = np.fromfile(path)` on a file over 32 MiB therefore committed zeros on a stand-in, for root too.

| Tried | Result |
|---|---|
| Fail the `realloc` with which NumPy shrinks a short array, if `errno` is `EFAULT` | No help: without `count` it never shrinks. This is how the zeros were found. |
| Wrap `np.fromfile` to read 512 KiB at a time | Works at any size, but not after `from numpy import fromfile`, or from C. |
| In the allocator, look for `PyArray_FromFile` on the stack, and do not spill | Right under any name, but a file larger than the cap is then killed for memory. |

The last two are both in. The stack is looked at only when an array is about to spill.

## A pool of five could hide a commit

Two voters are away, three commit, the power goes, two of the three return with older disks, and the third is silent. The four
resumed, and the commit was lost for good: 7 of 16 seeds of `hazard_2_five_nodes_hide_no_commit…`. Nothing that they can see
tells this from an earlier power cut that destroyed one voter, so one of two things had to go:

- *Resume.* A power cut and a dead machine, which is common, needs no operator. The rare case loses data in silence.
- *Wait* until all five answer. The common case needs one command: start that node with an empty directory.

We wait, as the design says: a wait can be ended, and a lost commit cannot be brought back. Larger pools have other nodes to
ask, and do not wait. Nor does a pool of five in which some voter has been awake since it last had a leader (`replica/watch.rs`),
or two dead nodes and one restart would stop it. Two tests had demanded that three or four of five resume alone. They now
start the missing nodes *wiped*, so the data must still come from the same disks. The simulation's episode, which had been
narrowed to larger pools, covers pools of five again.

**So could a pool of eight.** Witnesses heard of a commit by heartbeat and saved it twice a second. On real processes, killing
everything 50 ms after such a commit lost it in 7 of 8 runs. A leader that saw two voters lag then told other nodes to save at
once: 0 of 8. But no commit waited for that, so a power cut within a tick and a sync of the answer still lost it.

**So the answer now waits for a fourth record** (`replica/alert.rs`). The leader holds the answer to a commit, a catalog change, an
outcome or a drain until a fourth voter has synced the entry, or most of a *panel* of up to 15 witnesses say that they have synced
its position. A census that lacks a voter must hear most of the same panel, or all but one, so it hears of the commit and waits.

| Option | Verdict |
|---|---|
| Wait for four voters | Stops the pool when two are down. |
| Wait for one witness | The census may do without that one. |
| Wait for most of all the witnesses | Needs no change to the census, but has 500 nodes sync for one commit. |
| Wait for most of a panel | Chosen. It is scattered over the ids, so that one rack seldom holds most of it. |

The first three were only reasoned about. In simulated time (8 nodes, disk calls of 0 to 2 ms, 3 seeds):

| | Before | After |
|---|---|---|
| Seeds that lose a commit in `hazard_2_a_power_cut_at_the_moment_of_the_acknowledgement…` | 33 of 40 | 0 |
| A command while all five voters keep up: the fourth sync, not the third | 4.5 ms | 5.1 ms |
| A command while two are dead, until one is replaced: witnesses are asked once a tick | 5 to 6 ms | 47 to 49 ms |

A pool of five has no panel, and waits for nothing. The simulation's episode no longer gives the witnesses any time.

**Left.** Each of these needs two lagging voters, two old disks and a silent third voter, and then also:

- *The wait ran out.* After 1 s the leader answers anyway, and logs a warning: half the panel or more was down, cut off or stalled.
  The commit is lost if no node that answers the census has saved it.
- *The panel changed unheard*: the nodes that answer were themselves cut off and dropped from it, and those that saved are silent.
  Or the witnesses' disks went back too.
- *No witness answers, and a voter that was cut off is believed.* In a pool of five, or of six whose witness is silent, a voter that
  stayed awake stands in for a witness. If it was cut off from the other three it has heard nothing. It cannot tell that from
  their death, and refusing its word would let two dead nodes and one restart stop the pool.

Only answers are held, [to readers too](bug-CON12-read-before-the-fourth-record.md). The pool's own commands (locks, repair,
compaction) do not wait; witnesses hear of those within a tick.

## The fallback and later signal handlers

Without userfaultfd, `faulthandler.enable()` after the first view killed the program at its next valid access. Each new view
now puts our handler in front again, and passes real crashes on. One that was installed *inside* a transaction still killed it,
until [`sigaction` was wrapped](bug-CL11-the-fallback.md).

## Three columns filled the directory

On a stand-in, the third write of a 65,536-row column into a filled array gave `NoSpace`. Each splits 65,536 entries, the directory
has room for about 370,000, and the commit waits up to 9 s for compaction. But that fetched each surviving run by itself, and
decoded 64 KiB for each. It now reads through gaps of under a page, and does not wait for quiet if a window has 8,192 fragments:
five columns take 9 s in all (16 s with the first change alone; 32 cores, shared).

## `status` was ahead of the pool

It called a killed stand-in `down` 0.4 to 0.9 s before the directory knew. A script that waited for that, and then began, got no
`RangeLost`, but SIGBUS. `status` now waits up to 2.5 s for the directory to agree.

## Blocks that are compressed as they are stored

502e2e1 was read, not run, for a wrong byte, a deadlock or unbounded memory. Nothing was found.

- A cached copy is named by its extent and offset, which are written once, and is used only if the plan still has that name.
- The budget for early compression is only tried, never waited for, and a block takes its place in the queue first.
- An extent's blocks are within its room in the outbox. It is in memory twice while it is sealed or made plain, with no wait between.
- The encoder now reads memory that the program can still change. It sizes everything from its own copy, so such a program
  garbles its own bytes, and cannot make a frame that fails to decode.

## Ctrl-C skipped the end call

A timer that raised `KeyboardInterrupt` at random moments left the locks held in 6 of 642 transactions. That looked like a narrow
window, and was not: Python notices a signal that arrives during a block's last statement, such as a long `y += 1`, only on entering
`__exit__`, before any `try` there can start. The transaction then stayed open as long as the traceback, which a notebook keeps.
`__exit__` is now native (`scope.rs`), and aborts if the Python half was interrupted.

## A node did not notice that its directory was deleted

Its files stayed open, so it went on acknowledging writes, and `status` said `healthy` for as long as we watched (45 s). The copies
vanished at its next restart. It now looks once a second, and stops if the names are gone or stand for other directories. Until then
it is one of the two losses that a commit survives. Deleting single files from a running node still goes unnoticed.

## Records were exported wrongly

A string field went to netCDF as its first letter repeated, because the file has an array of letters there and NumPy broadcasts.
Zarr 3.1 read big-endian fields of a format 3 store back unswapped, so records are now written little-endian.

## Left as they are

- A stand-in's directory can still fill: five such columns with unwritten gaps between them, which compaction does not fill, or
  five `update`s of them in a row, since the waiting transaction itself pins the fragments. The commit raises `NoSpace`.
- When flash is full, a program that reads back what it could not spill dies of SIGBUS, and says why. One that only writes gets
  `NoSpace` from its end call.
- Bytes that are lost under an open view make their whole 1 MiB block unreachable. The interface promises such a program only
  an error and SIGBUS. A new begin is exact to the byte, since blocks hold only declared bytes.
- HDF5 reads and writes a contiguous variable with one system call, so on a view or a spilled array netCDF4 raises "HDF error".
  netCDF-3, Zarr, pickle and `np.memmap` gave the right bytes.
- Two 60 TB views fit only if the interpreter is not position-independent, as Debian's is not. Otherwise the second begin says so, and changes nothing.

## Tests that their authors changed

| Test | Verdict |
|---|---|
| Fork (74462f5), peak memory (1851cf3) | Stricter, and as strict. |
| 60 TB (1851cf3) | Weaker: it drops one view before the next. That is the limit above, which no code can lift. |
| No invalidations (f590e6a) | Weaker: its control hid a broadcast of every commit. It now has an absolute bound too. |
| Eviction under a stencil | Weaker than its fellows: it only had to beat LRU. Now held to 1.1 times the optimum at 2 and 4 times memory. It misses that at 0.6 and 1.2 times, with 2.4 and 1.22. |
| Prefetch waste, copies on flash | Unchanged since their first commit. They check what is promised, but bytes stand in for the time of sweep 30. |
| Probes (a895e05), flipped bits (be6f369) | Fair: the first stall was of the test's own making, and the second made a third loss. No limit moved. |
| Hidden commits (be6f369) | Narrowed to avoid the bug above. Restored for pools of every size, with no time for the witnesses. |
| Five voters after a power cut (e517642), checked by a third person | As strict as the design allows: the old tests demanded a resumption that it forbids. Seeds, faults and limits are the same, and the data must come from the same disks. The first now also demands that exactly the missing nodes are named. |
| Large simulated pools (34f001e) | A lighter load, but only beyond the nine nodes that any seed draws. |
| Noise for constants (b0032bf, c849d92) | Stricter, with the same limits. |

## Decisions that had no entry

**Shards are taken back.** A node that started without its disk reported its shards missing. When the disk came back they were
unlisted, and so deleted, even as the last copies. Now no shard of an unreadable extent is garbage, and one that would help is
listed again (`found.rs`). That is safe at any age, because a shard's name stands for the same bytes for ever.

**Catalog changes have an outcome.** `Unavailable` means that nothing changed, which a `create` whose node died cannot know. The
program first draws an id, a *ticket*, so that it can raise `OutcomeUnknown` with something to ask about. It costs one more local
round trip. Asking refuses an open transaction and ids can be guessed, so the transaction's node is asked whose it is; if that node
is silent for a second the question is taken to be honest, since it must get a final answer.

**The top-up slows its writer.** When holders die under a large open write, their shards must be sent again before the commit, and
the end call has only 10 s. A coded extent is now read once, stripe by stripe, and each new extent gives way for up to 300 ms: stores
may take as long as they must. `bench/top_up.py` measures it.

**No huge pages under a stand-in's cap.** With them a program fills the cap faster than its node can take memory back, and is
killed. `saltpan exec` turns them off for the program, and only where a cgroup enforces the cap.
