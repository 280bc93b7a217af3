# Failures that had no known cause

A developer (a model) ran each recorded seed again at `406616a7`, on 32 cores at a load of 20 to 280. A seed does not fix the timing, so a run that passes does not show what went wrong before.

| Id | The failure | What was found |
|---|---|---|
| KN30 | Nodes of 0.2 did not exit with 0, and the record of an upgrade had many wrong reads. | **Explained: the checker's fault.** See below. |
| KN31 | One violation of *Visible*, by 1 ms, on eight machines | Not tried: it needs separate machines. [That record had eight clocks](one-clock-for-a-record.md). The three histories below, by one clock, had none. |
| KN32 | No full protection 120 s after a triple wipe | It fits [KN8](bug-KN8-healthy-before-the-third-parity.md), which lost bytes with the same seed. Seeds 10015 and 10025 now pass 21 blows, each as soon as the pool was `healthy`. |
| KN33 | A stall of 24 s with 256 ranks | Not repeated. Seed 9007's longest stall was 1.7 s. Its longest read on an unharmed node was 14 s, and why is not known. |
| KN34 | An empty node still draining after 150 s | Not repeated, in two runs of seed 8103. |
| KN35 | A change of shape at 32,768 ranks took 28 s | Not tried. |
| KN36 | A cycle of locks gave `Unavailable` | Not repeated with seed 4801. Its options were not recorded, so this run had the defaults. |
| KN37 | An untraced SIGBUS in seed 10601 | **That seed had one again, and the judge traced it to K20**: the directory was full, and the leader gave up a paused node's versions. The first death's record is gone, and so is that of the test of old views. |
| KN38 | A small user got `NoSpace` after two hung disks | Not repeated with seed 9815. |
| KN39 | With two nodes killed, 0.3 took 1.55 times as long as 0.2 | Not tried. |
| KN40 | Four older stalls | Not tried. |

## The record of an upgrade

Seed 10024 failed in the same way at once: all seven nodes of 0.2 died of SIGSYS as they stopped. The checker preloads `spoiler.c`, whose seccomp filter traps disk calls.
A node of 0.2 writes its checkpoint after an `exec`. The filter outlives that, and its handler does not. So that step now runs without the spoiler.

The wrong reads came from the run's early end. Only the audit asks how commits in doubt ended, and the checker takes an unanswered one for refused.
With the audit's answers deleted, a record that passes gives 2,189 violations of the same five kinds. That would also explain the [record that was cut short](testers.md) at `c0e21580`.

| From | Commits | Violations |
|---|--:|---|
| `1b35f8d7`, through 0.2 | 7,698 | None |
| `bfc7fe74` | 12,422 | None |

One run before the first of those stopped at the documented refusal of a node that had stopped amid changes. The checker now gives each node the others' checkpoints, as that message says.

## The record checker had fallen behind

CI runs only some of its roles. With all of them, it objected to three things that fixes had changed on purpose, and its raw greeting had the old protocol.

| It objected to | Since | Its rule now |
|---|---|---|
| A `write` past the end that an append refused | [LED2](bug-LED2-write-beside-an-append.md) | That of an `update` |
| A part's `ValueError` for rows that its batch appends | RCD3 | Allowed only if that part went past that array's end, and its batch appends to it |
| A restored array that was closed as its source is | USR2 | The model follows each array's heirs |

One restore of 248 still differed from that model, on the closed side: 600 for 644. The array had been moved, restored beside itself, deleted and restored again, and the first copy had then been closed and deleted.
The pool seems to keep that copy as the original's heir. The model was not changed to allow it.

## A corrupt heap in the test of open input files

**Explained: the test runner's fault.** The case `handles of inputs` of `jobs/test_variables.py` once died with `malloc_consolidate(): invalid chunk size`, under heavy load.

`jobs/restarting.py` runs a program in a thread, and called C's `exit` as soon as it had the result. That thread can hold the last reference to the program's globals.
It then closes the open netCDF file while `exit` shuts HDF5 down. The runner now waits for the thread to end.

The window was widened by a pause of up to 2 ms after the thread's `set_result`:

| Program | Without the wait | With it |
|---|---|---|
| The runner's lines and netCDF4, with no saltpan | 53 of 882 died of SIGSEGV, a double free or an invalid `free` | 872 of 872 clean |
| The test's case | Of 440, one died of SIGSEGV and three printed HDF5's errors | 240 of 240 clean |

glibc's words in the first failure did not recur, and it left no stack, so it is matched by its kind alone.

## An array that should fit spills now and then

`test_the_buffers_that_traffic_has_left_in_the_node_make_nothing_spill` failed in 3 runs of 90 on a busy machine, and in 2 of 90 at `ee219fba`. Its program allocates 145 MiB on a node of 256 MiB, just after heavy traffic.
The margin is small: with two more imports in the program it failed in 20 runs of 30. What takes the room in the rare case has not been found. A spill costs time, and changes no value. The test is unchanged.

**Explained since, and fixed: room was kept for windows that did not exist.** The node logged its figures at each claim, in 390 runs. The array fitted by only 1 to 3 MiB in 388 of them, where 35 were expected.
A heap leaves room for the windows of open views, and the node took those from what each program says that it wants in order to stream. That includes copy calls, and a program lowers it only
200 to 400 ms after they end. So the test's eight writes, which had all returned, kept 32 MiB from the heap. The rest was chance: the cgroup's count runs up to 3 MiB ahead by the kernel's
charges in advance for each core, and one transfer buffer that is still in use takes 2 MiB. None of the 390 runs failed, so which of those tipped the earlier ones is not known.

A program now says which part of its want is for views, and only that is kept. An array of 148 MiB spilled in 9 runs of 12 before; one of 155 MiB now fits in 40 of 40, and is a second case of the test.
Lowering the want at once would also have done, at the cost of two messages for every copy call.

## A map with 28 entries for eight writers

`test_the_map_has_an_entry_for_each_writer_however_much_it_writes` once found 28 entries, where it allows 16 and nearly always finds 8. The load was about 130, and the test took its usual 2.8 s.
The node keeps stores in the order sent, and a change of holders does not end a series, so some pager probably sent its blocks out of order. No value was seen to be wrong.

It did not recur in 97 runs: plain, on three cores, with nodes or programs frozen for up to 0.6 s, with the governor at idle priority, on nodes of 100 to 160 MiB, with blocks filled backwards, or with a large allocation halfway. The test is unchanged.

## A planted bug that was caught under another name

`test_a_planted_bug_is_caught[ZerosForLost]` failed once, in one of three whole runs. The checker did report two wrong reads, but as "Saved or Visible", and the test wants "Loud". Neither read had a stamp that its tile should not have.
A record kept only the set of a read's stamps, so zeros showed only in a tile that should have none, and the field starts with unwritten cells. A record now also counts its zeros, and more of them than the model has are "Loud".
The test is unchanged, and the same reads are violations as before. A doctored record gives the same report with the old checker. That run's record was not kept, so that its two reads held zeros is inferred: a missed commit could look the same.
An independent checker (a model) noted that a reader's own writes, its batch's parts and commits of unknown version can clear cells too. The count is not used beside those, or if the read has a foreign stamp.
