# `status` does not answer while its user's programs wait for a stopped directory (open at 5de3f11d)

**Found by** the record checker's seed 11081, with five small nodes and every role. Seeds 11090 and 11091 repeated it with `--faults no-quorum`.

**How it shows.** The directory has lost its quorum, and waits for `resume --lost`. `saltpan status`, which is to name that command, says "no node answered within 3 s" on every running node,
for as long as the same user's programs keep calling. The nodes' logs and the programs' errors do name it, and `resume` itself works. Nothing is lost.

**Cause.** The gateway counts `Status` among the lookups, of which one user may have two at a time on a small node, and 32 on a large one. Programs' lookups hold those turns while they wait for the directory.
That was read in the code. It fits what was seen: another user's `status` answered at once, and `resume`, which is no lookup, took 4 s.

**Why no other run showed it.** The other runs that needed `resume` had fewer clients. On real machines the operator seldom runs jobs; on stand-ins they are the same user.

**A fix** would give `status` a turn of its own. The checker was not changed to give `resume` without that advice, so it still fails on this.
