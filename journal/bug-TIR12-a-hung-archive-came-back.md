# Nodes were killed when a hung folder archive came back

**Found by** an independent tester (a model), as TIR12.

**How it showed.** The file system under an archive hung for 150 s while `saltpan stage` was tried again. When it answered, several nodes were killed at once.

**Cause.** A read that timed out gave its room back, but its thread went on waiting. Up to 32 such threads then each read a whole chunk.

**Fix.** A thread reads in steps that double from 512 KiB, and stops once its caller has left. Letting the thread keep the room would also have been safe, but one hung archive would then hold up every other.

**Cost.** A chunk of 32 MiB takes seven reads in place of one.

**Tests.** `folder::tests::a_read_whose_caller_has_left_during_a_hang_fills_little_of_its_chunk`.
