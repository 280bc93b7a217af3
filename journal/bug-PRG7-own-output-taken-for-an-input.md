# PRG7: a job's own output was taken for a changed input (partly open)

**Found by** an independent tester (a model), in the [fix of KN47](bug-KN47-listings-and-compiled-reads.md).

**How it showed.** A job that listed a folder or group and then added to it, or read its own netCDF output's header, was refused at a restart with no earlier warning. So a drain ended it.

**Cause.** Listings and the reads of compiled code had become inputs, whoever changed them.

**Fix.** That is undone for a listing to which the rank adds a name, and for such a file that steps write. The step commits the exemption among the job's own changes.

**Tests.** `jobs/test_inputs.py`: "folder that steps add to", "pattern that steps add to", "group that the job adds to" and "header of an output".

**Cost.** An answer that does depend on such a listing is wrong again in silence. It is listed under KN47, with a test. Filtering the names and counting them make the same calls.

**What is left.** The record has only a digest of the names. So a name that an uncommitted step added cannot be told from another program's, and that restart is still refused.
