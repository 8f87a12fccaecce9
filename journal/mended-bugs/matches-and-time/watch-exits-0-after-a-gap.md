# `rouse watch --count` exited with 0 after a gap

**Found by.** An independent reading of the clients.

**Showed.** A script that read only the output and the exit code took the outcomes for consecutive.

**Cause.** A gap was told only on the standard error.

**Fix.** It exits with 1 if the stream has said `missed`. A pause counts, since the stream cannot tell that it missed nothing.

**Test.** `AnswersOnABadDayTest.aWatchOfSomeOutcomesFailsJustIfItHasMissedAny`.
