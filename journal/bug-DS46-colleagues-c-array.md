# DS46: an array from a colleague's C, Fortran or Rust program was left out of a shared dataset

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** As [DS45](bug-DS45-colleagues-plain-array.md), if the array came from `saltpan_create`.

**Cause.** Only the Python package left the note.

**Fix.** The client's `Pool::create` leaves it, for every language (`colleagues.rs`). It edits the one list in the attributes, and leaves all other text as it is. No stranger can leave
the note: it is a change to the owner's array, which the directory allows only to a user who may write that. None is left for an array that its group or others may write,
since they would be trusted too (`a_colleagues_array_that_others_may_write_*`).

**Tests.** In `tests/security/test_strangers.py`, `an_array_that_a_colleagues_c_program_creates_*`, `no_note_in_*` and `a_page_of_a_strangers_arrays_*`. `colleagues.rs` tests the edit.

**Cost.** That of DS45, now in every language. The client depends on `serde_json`. A note changes attributes, so a dataset write that is under way and depends on them raises `Unavailable`, and must be run again.

## An array with no note

One that was made before the dataset was shared has none, since its maker could not leave one. Nor has one whose note failed, or whose dataset lay beyond the listing, or that others may write.
And a note goes with the array that holds it. Such an array was left out with a warning (DS47). Two changes narrowed that.

- The note goes into up to 64 shared arrays of each owner, and not into one (`a_colleagues_array_stays_when_*`). That costs two calls for each, once.
- The system's user database is asked who is in the group (`the_systems_database_tells_*`, `a_move_does_not_leave_*`). That needs no note. Such a user brings nobody else in, since they never said
  that they add to the dataset, and a new variable does not join them (`a_new_variable_does_not_pass_*`). They count only if all may read their arrays there, or a private one would close the dataset
  to its owner (`a_listed_colleagues_private_*`). It costs one lookup for each owner who would be a stranger, and the client depends on `nix`. As with any colleague's array, the owner
  can then no longer move the dataset, replace it, or restore all of it in place. Taking the group's right to write away ends that.

That left a colleague whom the reader's machine does not list, or who has a private array there. [The pool's own record of groups](bug-DS47-colleague-with-no-note.md) now serves both.
