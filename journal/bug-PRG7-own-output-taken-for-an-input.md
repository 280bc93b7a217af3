# PRG7: a job's own output was taken for a changed input (open)

**Found by** an independent tester (a model), in the [fix of KN47](bug-KN47-listings-and-compiled-reads.md).

**How it showed.** A job that listed a folder or group and then added to it, or read its own netCDF output's header, was refused at a restart with no earlier warning. So a drain ended it.

**Cause.** Listings and the reads of compiled code had become inputs, whoever changed them.

**What was tried.** A listing to which the rank added a name was exempted, and so was a file that compiled code read between the steps that made and filled it.
That caused [RST2](bug-RST2-listing-exempted-by-an-unlisted-name.md) and [RST3](bug-RST3-input-made-by-an-earlier-step.md). With those mended, a job that lists `in/*.npy` and saves `in/NAME_anom.npy` still took its own outputs for inputs at a restart, and exited with 0.

**Why that was undone.** A program that filters the names makes the same calls as one that uses them all, so no exemption can tell them apart. A refusal that names the listing is better than a wrong answer.
Giving a restart the first run's names would serve both, but the record has only their digest.

**Tests.** `jobs/test_inputs.py::a_job_may_look_at_what_it_later_adds_to` is expected to fail. `a_listing_that_steps_add_to_gives_no_mixed_answer` guards the other side.
