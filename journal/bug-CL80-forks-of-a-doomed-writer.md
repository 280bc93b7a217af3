# CL80: an idle fork of a doomed writer stopped its user's writers

**Found by** an independent tester, after the developer of [CL74](bug-CL74-forks-hold-stranded-temporaries.md)'s fix suspected it.

**How it shows.** A program forks a worker inside a `write`, which then raises `NoSpace`. While that worker lives and the user's share of that node's flash is full, their small writes there raise `NoSpace`, although other nodes are empty.

**Cause.** The fork holds the view's stranded extents in the node's memory, and nobody tells it to take them back.

**Fix.** That of [CL79](bug-CL79-child-dies-after-full-flash.md): the fork is told, and takes the bytes into a file. A view's fork never loses them, so one that is suspended still holds writers up, as a suspended writer does.

**Test.** `test_idle_workers_of_a_doomed_writer_stop_no_writer`, in `tests/views/test_stranded_forks.py`.
