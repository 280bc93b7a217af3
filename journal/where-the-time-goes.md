# Where the campaign's time goes

## The question for separate machines

Written before any was started. On one machine the eight nodes share a disk and a memory system, and 32 cores cannot hold 512 nodes that work.
So: **with the campaign's 512 MiB of field on each of the site's 512 nodes, does a sweep take longer than on eight, and is that a tail, a wait or more work?**
The fewest machines that answer it are 512 of one core, with five more for the voters. Eight of the same kind give the comparison.
