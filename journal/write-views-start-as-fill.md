# A write view starts as the fill value

**Problem.** The view of a `write` or `append` range started as zeros, and replaced its whole range. A model that wrote only its wet cells
committed 0 °C for land, in an array whose fill value was NaN. Nothing reported it.

| Option | Why not |
|---|---|
| Paint the view in Python | C and Fortran would differ, and a view of 64 GiB would be written whole before `y[7] = 1` could commit. |
| Paint blocks as they are touched, and store the untouched ones as data | An end call has 10 s, whatever the range's size. |
| Start from the old bytes | That is `update`. It fetches, and needs the right to read. |
| **Commit what is untouched as a hole** | Chosen. A hole already reads as the fill value, and costs no entry of the map. |

These were reasoned about, not measured.

- The client paints a block or a piece when it first shows it, and stores the pages that then differ from that (`client/blank.rs`). An element may straddle pages and blocks, so
  the pattern has a phase. A fill value of zeros takes the same path as before: a fresh slot is not touched.
- The node's write set tells `Fill` from `Zeros`. Where the fill value is zeros they are the same, and only the first is used.
- Inside its transaction, whatever a write-only range has not written reads as the fill value. So an append needs no `Clear`, and a view that follows copy calls may be loaded before its `Clear` arrives.
- Copy calls with no view still leave the other bytes of a `write` range as they were.

**A wrong guess.** I expected the directory to need no change. But in an overlay, and in what a batch has staged, a gap lets the lower layer show. So a hole there was mapped to the virtual series of
zeros, which was right only because arrays with another fill value never committed holes. They now get a second virtual series, `SeriesId::FILL`, which becomes a hole when it is merged or published.

**Cost.** A touched block of an array with a fill value is painted once. A client of the earlier protocol would take `Clear` for zeros, so this needs the new protocol's number.
A program that accumulates into a `write` view of such an array must clear it first.

**Tests.** `tests/transactions/test_fill_value.py`, and `calls.c` and `calls.f90`. The history checker and the record's judge now expect the fill value where they expected zeros, and the judge tells the two apart.
