# SHR1: a stranger's move made a schedule delete its snapshots

**Found by** an independent tester (a model).

**How it shows.** Ana deletes `ocean` by mistake. Ben, who has no right to it, moves another group of hers to that name. Her schedule follows, and deletes every snapshot of the dataset.

**Cause.** The schedule had a weaker copy of the server's rule: it asked who owns what has the name, and not who put it there.

**Fix.** Both call `Usurper::of`. The schedule's part is behind `Gate::SoundSchedules`.

**Cost.** None.

**Test.** In the directory, `schedules::shr1_*`.
