# LED5: keeping a purge in doubt purged the array that had since taken the name

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** `draft` was purged, and then replaced by renaming `final`. A rebuild left both in doubt. After `doubts keep`, a confirmed snapshot had lost `final` too.

**Cause.** A purge cannot be undone, so a rebuild puts it off. It kept only the name, and looked that up when the change was kept.

**Fix.** The rebuild records which arrays the purge found at its place in the log, and that version. Keeping it purges those, up to then. So it also reaches an array that was renamed afterwards,
and spares a snapshot that was made afterwards. A doubt that format 8 recorded has only the name, and is settled as before.

**Test.** `directory::a_purge_that_is_kept_does_what_it_would_have_done_at_its_place_in_the_log`.

**Cost.** None.
