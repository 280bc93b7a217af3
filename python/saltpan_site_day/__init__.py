"""`saltpan bench site`: a day at the institute. See bench/README.md.

A `worker` on each node stands in for the scheduler, and starts the users' `programs` there. The
`conductor` tells the workers, through the `board` in the pool, which part of the day it is. All of
them print a `log`, from which alone the `summary` is made. So the day is the same on separate
machines as on `standins`, where `faults` are made too.
"""
