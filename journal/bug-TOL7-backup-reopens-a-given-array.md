# TOL7: a restored backup opened an array that had been given away and closed

**Found by** an independent tester (a model).

**How it showed.** It came back with its former owner and mode 644.

**Cause.** Once the saved array was gone, only a namesake of the same owner limited the copy.

**Fix.** Any namesake does. The copy still goes to the saved owner, since a new owner cannot be told from a stranger who has taken the name.

**Test.** `security/test_backup_of_a_given_array.py`.
