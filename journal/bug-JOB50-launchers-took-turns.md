# JOB50: two launchers took a job from each other until it ended

**Found by** a developer (a model), from a tester's lead about [LED6](bug-LED6-team-never-met.md).

**How it showed.** One of five nodes was cut off from two others. Of 20 jobs on it and on one of those, two were restarted on each node in turn, every 5 s, and ended at `--max-restarts`.

**Cause.** Launchers post to three homes, which depend on the job's name. If two reach no home in common, each is picked to decide, and takes the other for lost.

**Fix.** A node that reaches fewer than most homes also posts through three other nodes. Any two majorities share a home.
Letting only a poster with a majority decide was not chosen: homes that hear different posters could then pick nobody.

**Cost.** A new request between nodes, which an earlier release ignores. Such a post takes up to 400 ms longer.

**Tests.** `test_launchers_that_cannot_reach_each_other_do_not_take_turns`.
