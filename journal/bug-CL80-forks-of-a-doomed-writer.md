# CL80: an idle fork of a doomed writer stops its user's writers (open)

**Found by** an independent tester, after the developer of [CL74](bug-CL74-forks-hold-stranded-temporaries.md)'s fix suspected it.

**How it shows.** A program forks a worker inside a `write`, which then raises `NoSpace`. While that worker lives and the user's share of that node's flash is full, their small writes there raise `NoSpace`, although other nodes are empty.

**Cause.** The fork holds the view's stranded extents in the node's memory, and nobody tells it to take them back.

**Why it is open.** No fix was built. To take them from the fork would spread [CL79](bug-CL79-child-dies-after-full-flash.md) to views, and both need the same larger change.

**Test.** `test_idle_workers_of_a_doomed_writer_stop_no_writer`, in `tests/views/test_stranded_forks.py`, is expected to fail.
