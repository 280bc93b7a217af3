# RST8: a file that was put away counted as lost

**Found by** an independent tester (a model), in the [fix of PRG4](bug-PRG4-overwritten-outputs.md).

**How it showed.** A correct job was refused after another rank had renamed `cur.txt` to `month0.txt`, or a handler `run.log` to `run.1.log`.

**Cause.** A rotated file was known only by a name that begins with its old one.

**Fix.** Any file of its folder with the committed size and date counts too, and so does one with a number before its extension. A move to another folder is still refused.

**Test.** `jobs/test_outputs.py`: "put away".
