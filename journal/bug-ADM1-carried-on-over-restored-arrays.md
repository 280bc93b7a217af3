# ADM1: a job was carried on over restored arrays

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A stopped job whose field had been restored made only its last 10 steps: 110 for 130.

**Cause.** The checkpoint did not say which arrays had the committed steps, and a restart opens them by name.

**Fix.** It keeps the id under each name that steps wrote (`team/targets.rs`). The first use after a restart must find the same, unless the job has been seen to make that array anew itself.

**Cost.** About 14 bytes an array in each checkpoint, for the latest 1,024. A crash just after a job first makes one of its arrays anew is refused too. Plain writes by others are not seen.

**Tests.** `jobs/test_replaced_arrays.py`.
