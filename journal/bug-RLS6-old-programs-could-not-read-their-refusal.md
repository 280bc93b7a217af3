# RLS6: programs of 0.3 could not read why they were turned away

**Found by** an independent tester (a model), with programs that `668aae01` had built.

**How it shows.** They said "malformed message: trailing bytes; start it with `saltpan up`". So did a new program on an old node. Every user who had kept an old environment would have met this after the upgrade.

**Cause.** `Error` became a struct in this release, which changed the bytes of the refusal. The test looked only for the text among them.

**Fix.** The refusal is a type of its own, `WrongProtocol`, with the bytes that every earlier release sends and reads. `Error` is then free to change.

**Tests.** `security/test_bad_input.py`: `a_library_of_the_last_protocol_is_turned_away` and `a_program_says_why_a_node_of_an_earlier_protocol_turns_it_away`. The real libraries of `1b35f8d7`, `bfc7fe74` and `668aae01` were tried too.
