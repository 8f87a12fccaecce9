# `resume` went by a comparison of any age

**Found by.** A tester of the operators' procedures, by reading.

**Showed.** Against a building whose device had agreed once and lost its memory since, `rouse resume` went ahead without `--yes`.

**Cause.** It asked how the last comparison stood. A leader keeps that for as long as the pause lasts.

**Fix.** It starts a new one.

**Cost.** `resume` without `--yes` asks every actuator and slot once more, and waits for that.

**Test.** `ResumeCommandTest`.
