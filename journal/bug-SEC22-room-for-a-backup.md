# SEC22: one user's attributes left no room for a backup's snapshot

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** `saltpan snapshot create nightly /` raised `NoSpace`. A backup without a named snapshot raised `ValueError` beyond 16,384 arrays.

**Cause.** A snapshot copies each array's description, and one user's could fill two thirds of the directory. A nameless snapshot was one transaction, with a range for each array.

**Fix.** Room for one copy of every description counts as taken whenever an ordinary user asks for more. Operators may use it, and what their
snapshots take of it is not counted twice. Sharing the attributes between an array and its snapshots would have left names, types and fill values to do the same harm.
A nameless snapshot of too many arrays is kept by an open batch, which holds its version of all arrays at once.

**Tests.** The last two in `tests/security/test_strangers.py`.

**Cost.** One user's attributes can fill 40% of the directory, not 66%, and bare arrays about a tenth less than before. One who is over that after an upgrade must delete some before writing more. Only one
snapshot of all is assured. A nameless snapshot of that many arrays keeps old versions of all that its user may read, and ends if its node loses its lease. Format 4's entries are replayed by the old rule.

`status` at first did not name a user who was refused for that room, since it left out what their next description would add to it (`test_a_user_who_fills_the_directory_stops_nobody_else`).
