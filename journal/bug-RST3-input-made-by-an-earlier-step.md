# RST3: an input that an earlier step made was never compared

**Found by** an independent tester (a model), in the [fix of PRG7](bug-PRG7-own-output-taken-for-an-input.md).

**How it showed.** A netCDF file of weights was rewritten before a restart, which used the new values and exited with 0. So did a job that read its first value from a given file that its steps save to.

**Cause.** Any step's write exempted a file that compiled code read.

**Fix.** The exemption was first narrowed, and then undone.

**Tests.** `test_a_file_that_only_an_earlier_loop_wrote_is_an_input`, `test_a_first_value_is_not_read_from_a_file_that_steps_save_to`.
