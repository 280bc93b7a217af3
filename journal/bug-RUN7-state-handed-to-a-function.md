# RUN7: a name for the state could not serve a function for each year

**Found by** an independent tester (a model).

**How it showed.** With `total = team.state["total"] = ...` and `for year in years: run(total)`, the job warned, and was refused after a crash.

**Cause.** Once the way to the next loop left a frame or made a call, all later code counted as lying between the loops.

**Fix.** `_restarts/between.py` follows that way through the frames that it leaves and enters. A variable that is only handed to the call is not read. A function counts only if its code leads to the state. The first run records the result.

**Cost.** One more walk over the variables at each end of a loop, in jobs that have such names.

**What is left.** It still refuses if unseen code, such as `map`, calls the function or one of its callers that may return first.

**Tests.** `test_a_name_for_the_state_may_serve_a_function_for_each_year`; `jobs/test_variables.py`: "a method for each year", "calls between two loops", and the refused "function between loops" and "start of the next call".
