# The history checker

**Problem.** The [simulation](simulation.md) does not run the client, the gateway, the sockets or a real
disk, and its checker was written with the code. `tests/history/` was written from the documents alone.
It uses only the Python package and the `saltpan` command, against real processes.
[docs/promises.md](../docs/promises.md#the-history-checker) has the commands.

This entry was put together afterwards, from the code and the kept results. No other design was measured.

## Checking gigabytes with a small record

A record of every byte read would be as large as the traffic. Instead each transaction draws a random
*stamp*, and stores `stamp * odd(place)` in each element. A reader multiplies by the inverse: it gets the
writer's stamp, zero for zeros, and noise for bytes from any other place. It records only a checksum of
the stamps, and whose they were.

## No search for an order

The pool names a version for each begin and commit. That is only its claim, so `checks/order.py` holds it
to the clock, and `checks/contents.py` replays the commits in that order and compares every read. A
commit whose caller never heard back has no known version. It *floats*, until a read, a lock or an
`outcome` pins it down.

## It can fail

`tests/test_history_checks.py` breaks each promise in a doctored record. `make test-planted` plants bugs
in real nodes (`bench/results/history-planted.txt`):

| Planted | Violations | Transactions |
|---|---|--:|
| A writer without a lease still commits | 29 of *Serialized*, 2 of locks not freed | 9,323 |
| A begin trusts any voter | 76 of *Visible* | 6,413 |
| Lost bytes read as zeros | 14 of *Loud*, 6 of *Saved* or *Visible* | 8,767 |
| Versions are collected under readers | 6 programs harmed | 9,557 |

The fifth, acknowledging before the sync, cannot show on one machine: a killed process loses nothing
that the kernel has.

## Two fixes that came with it

- `0733d13`: copy calls read the unwritten bytes of a write-only range as zeros. That is now an error.
- `2d32a58`: a node that reached the directory but hardly any holder kept its lease, and so its locks,
  while its writes waited. They now fail after 2 s.

## On eight machines

`bench/results/history-eight-machines.json` sums up 486 s with power cuts, partitions, clock jumps and
destroyed machines: 95,756 transactions, 149,599 reads checked, and no violation. The longest end call
took 9.3 s, on a node that could hear nobody, and 1.3 s on one that no fault had touched.
