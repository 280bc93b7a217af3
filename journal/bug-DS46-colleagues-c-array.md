# DS46: an array from a colleague's C, Fortran or Rust program was left out of a shared dataset

**How it showed.** As [DS45](bug-DS45-colleagues-plain-array.md), if the array came from `saltpan_create`.

**Cause.** Only the Python package left the note.

**Fix.** The client's `Pool::create` leaves it, for every language (`colleagues.rs`). It edits the one list in the attributes, and leaves all other text as it is. No stranger can leave
the note: it is a change to the owner's array, which the directory allows only to a user who may write that. None is left for an array that its group or others may write,
since they would be trusted too (`a_colleagues_array_that_others_may_write_*`).

**Tests.** In `tests/regressions/test_strangers.py`, `an_array_that_a_colleagues_c_program_creates_*`, `no_note_in_*` and `a_page_of_a_strangers_arrays_*`. `colleagues.rs` tests the edit.

**Cost.** That of DS45, now in every language. The client depends on `serde_json`. A note changes attributes, so a dataset write that is under way and depends on them raises `Unavailable`, and must be run again.

An array that was made before the dataset was shared has no note, since its maker could not leave one. Nor has one whose note failed, or whose dataset lay beyond the listing, or that its group may write. The note is in one array of each owner, and goes with that array.
It is left out with a warning. That is DS47, which is open. `chown` to the shared group mends it.
