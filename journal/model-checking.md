# Model checking

**Problem.** The simulation draws orders of events at random. A bug that needs one exact order of a late commit, a wiped holder, a
delayed delete and a repair may never be drawn.

**Options.** A model in `spin` would explore more states, but would check a description of the directory, which has just been redesigned and will
change again. The directory is pure and can be cloned, so `stateright` can drive *the real one*. Chosen. Nodes are a few lines each: they put
shards, send their record at any later time, delete on orders or on verdicts, and come back empty or paused.

Real states never repeat, since every log entry makes a version. So two states count as one if they differ only in version numbers. That is an assumption,
not a proof: a bug that depends on those numbers themselves could hide behind it. Raft, the locks' queue, erasure coding and time are not in the model.

It checks, in every state: the newest version has a copy of every extent; a holder that serves has what is listed; the write is visible
wholly, and just if it committed; an outcome never changes; a reader keeps its version.

| Model, always with two losses and aborts | States | |
|---|--:|---|
| Four nodes: a commit and a repair; a commit and a reader; a batch of two parts | 15,000 to 39,000 each | in CI, 2 s |
| Five nodes, a reader and two repairs: a commit; a batch | 505,104; 3,699,501 | `cargo test --release -p saltpan-directory model_check -- --ignored --nocapture` |

It found nothing in the directory. It finds each of three planted flaws in four steps, and CI checks that it does:

| Flaw | The shortest path |
|---|---|
| No fencing | The writer's lease ends; it places its shards; holders ask, and delete them; it commits. |
| A writer vouches for holders' present incarnations | It places; a holder is destroyed; that rejoins empty; it commits. |
| Collection ignores pins | It places; a reader begins; it commits; the leader collects. |
