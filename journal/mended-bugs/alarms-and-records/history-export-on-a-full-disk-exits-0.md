# A command whose output could not be written exited with 0

**Found by.** A tester of an operator's work, on real processes.

**Showed.** `rouse history --csv` to a full disk left 106 of 300 rows and said nothing. `keys` and `token create` lost their secrets so.

**Cause.** A `PrintWriter` swallows errors.

**Fix.** Every command asks it before it exits, and then says so and exits with 1. A pipe whose reader has left is no failure.

**Cost.** None.

**Test.** `test_keys_that_cannot_be_written_are_a_failure_unless_their_reader_has_left` in `checks/demo/test_commissioning.py`.
