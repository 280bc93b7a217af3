# RCD2: a batch committed although an array that it held had been restored

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** A part copied `source`, held with `update`, to `result`. Another program restored `source`. The batch committed, which no serial order explains. A plain transaction is refused there.

**Cause.** Publishing had checks of its own, and only for the arrays that had staged bytes.

**Fix.** It runs the transaction's check, `writable`, over every array that the batch has locked or staged for, as does a large transaction that stages itself. A length on which a commit
depends now needs its array to exist, which covers empty ranges. A commit of edits alone depends on its lengths too. All are in `directory/commands/validation.rs`.

**Tests.** `transactions/test_serial_order.py::a_batch_is_refused_if_an_array_that_it_only_holds_is_replaced`; in `directory`, `staged_writes_depend_on_the_arrays_that_were_only_locked` and `edits_alone_depend_on_a_length_as_writes_do`.

**Cost.** Publishing walks the batch's locks once. Entries of format 8 replay by the old rule.
