# FEA1, FEA2 and FEA8: `archive` succeeded, although something under its name still needed an old file

**Found by** an independent tester (a model). They are siblings of ARK6.

**How it showed.** A coordinate stayed on its file (FEA1), a variable was added in place meanwhile (FEA2), or the group was renamed meanwhile (FEA8). The command exited with 0, and its user could retire the files.

**Cause.** The final count went over the arrays that had been sent, by their first names, and passed over any that it could not find.

**Fix.** It goes over a new listing of the name, coordinates included, and fails if an array that was sent is not in it. To follow a renamed group by its id would save that run, but no call gives a name for an id.
A coordinate that rests on a file moves to the store too: it needed an archive before. One that is on flash stays there.

**Tests.** `archives/test_archiving.py::fea1_a_coordinate_that_rests_on_a_file_moves_to_the_store` and `::a_change_of_names_meanwhile_does_not_hide_an_old_file`.
