# ADM13: `unlock` called a waiting transaction refused, and its writes then appeared

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** `saltpan unlock` of a waiter's id printed "is refused". The program went on waiting, and committed.

**Cause.** A begin whose request has ended asks again under a new id, as it must after a lost lease.

**Fix.** `unlock` turns a waiter's id down, and names the process to end. Failing the begin was the other choice, but programs do not expect `Refused` there.

**Test.** `operations/test_unlock.py`.

**Cost.** None.
