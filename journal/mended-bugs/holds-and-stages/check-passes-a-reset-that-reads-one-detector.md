# `rouse check` advised and accepted a reset that reads one detector of several

**Found by** a trial of 0.5.0 on real processes.

**Showed.** With the advised line, a reset started the air handler while a second detector saw smoke.

**Cause.** `ResetGuards` flattened the alternatives on both sides, and was content if any guard contradicted any cause. It ignored `if` lines, so it advised `none gas ("ppm", _)`, and took any `if` for a guard.

**Fix.** Each alternative of one line of the cause must be ruled out by a guard, and by every alternative of that guard. `TestedReading` folds in each `if` that compares with a constant. An aggregate is known for the same one at another priority, which it never was, since each priority has a bag of its own. An `if` against a setpoint is still taken on trust.

**Cost.** Some sites get a new warning.

**Test.** `LatchedOutputsTest.aGuardThatLeavesSomeCauseIsToldWhatToAdd` and `anAggregateIsGuardedByAnIfOnTheSame`.
