# Which datatypes may MPI be given for a copy of a view?

Five bugs came from datatypes that saltpan made: [CL76](bug-CL76-packed-short.md), [CL77](bug-CL77-pending-calls-use-up-handles.md),
[CL78](bug-CL78-records-cut-off.md), [CL82](bug-CL82-allgatherv-into-some-views.md) and [CL83](bug-CL83-pending-calls-spoil-one-sided-calls.md).
Each was valid by the standard, and met a bug of MPICH. The worst is that MPICH 4.0 packs a contiguous type short, in silence, if it was made
after about 780 were alive together. A pending call on a view made two types, or more for records, so 390 calls were enough.

## Keeping the program's type

A receive is unpacked when it completes, and the program may have freed its datatype by then.

| Option | Result |
|---|---|
| A copy for each call, as before | Without saltpan, 2,000 copies made a later `MPI_Bsend` abort on MPICH 4.0.2. |
| One copy for each type | A freed handle is used again, so `MPI_Type_free` needs a wrapper, which an early lookup bypasses. |
| **A reference**: wrap the type, take it back with `MPI_Type_get_contents`, and free the wrapper | On MPICH 4.0.2 and 5.0.2, 2,000 references used no new handle, and 320 of 320 later exchanges were right. |

Open MPI 4.1 passes the same tests with whatever that call returns, once it is committed. It has no such limit on handles.

**We first thought that references use no handles at all.** They do if the program makes a type for each call and frees it at once.
MPI may let go of it as soon as the bytes have moved, but a reference lasts until the wait. So:

- A send holds nothing, since it was packed at the start. Only receives and persistent calls hold.
- Under MPICH 4.0, the 513th different type to be held stops the program with a message. That leaves about 270 handles for the program's other types.
  It can stop a program that would have been right, but which calls MPICH spoils is known only from experiments, so we do not guess.
  That limit proved too loose, and [a second one](trial-of-memory.md#held-datatypes-tip-mpich-40-over-cl86) followed.

## Describing the copy

| Under MPICH, the buffer | MPI is given |
|---|---|
| has elements of one size | A count of one of those built-in types. Counts and displacements are scaled. |
| has mixed elements, and is only received or replaced | A count of `MPI_PACKED`, which can take a piece that ends anywhere. |
| has mixed elements, and may be sent | The program's own type, over a copy with the same gaps. |
| receives in `MPI_Allgatherv` | The same, since MPICH's ring cuts by extent. |
| has more elements than the call's `int` counts | The same. |

**Open MPI still gets one contiguous type of the item's size.** We meant to give it counts too. But it cuts some collectives by items, so ranks
whose items differ in size disagree. Without saltpan, a root sent 9,933 doubles to three ranks that took 33 vectors of 301. That failed with
`coll_tuned_bcast_algorithm` 4 and 8. The default algorithms were right for four sizes on 3, 4 and 8 ranks, as were both MPICHs on 4, but a site may choose others.
A copy with gaps would be right too, but a column would cost a page for each element, and Open MPI's users would gain nothing.
A library with the standard's ABI is treated as MPICH, which is the only one that we could try.

Two types are still made under MPICH, and freed within the call: the wrapper above, and one that moves `MPI_BOTTOM` for saltpan's own `MPI_Pack`, whose length is checked.

`mpi/elements.rs` was to go. What built types has gone. The part that reads a type's constructors finds the common element, and also where an element
ends, which cures [CL81](bug-CL81-counting-elements-kills-mpich.md).

## What it costs

A copy with gaps takes addresses for its whole span. One type that joined a static `int` to doubles in a view spanned 46 TB. Two such sends could be pending,
and the third stopped the program. Linked with `-no-pie` it spanned 140 TB, and the first did. Both worked before, so [CL84](bug-CL84-short-pairs-far-from-a-view.md),
which was only about `MPI_SHORT_INT`, now covers all mixed elements. We chose that refusal over a type of our own. Speed was not measured.

MPICH 4.0's bug remains for a program that has hundreds of datatypes of its own.

**Tests**, in `tests/mpi/test_mpi_copies.py`: `kinds.c` compares 12 calls with 7 kinds of type on a view and on ordinary memory, and `holds.c` frees
each type while its call is pending.
