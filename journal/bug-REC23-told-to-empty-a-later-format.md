# REC23: a node advised emptying a directory that a later release had written

**Found by** two independent testers of the upgrade to format 7.

**How it showed.** An older binary, started on an upgraded directory, said that it belonged to someone else: "empty it". An operator who went back on every node and obeyed would destroy the pool.

**Cause.** Any mark that was not known was taken for another node's or pool's.

**Fix.** A mark of the same node and pool names the later release as the remedy. Older binaries cannot be changed, so the runbook warns of their advice.

**Test.** `nobody_is_told_to_empty_a_directory_of_a_later_format`, in the node's `flash_dir.rs`.

**Cost.** None.
