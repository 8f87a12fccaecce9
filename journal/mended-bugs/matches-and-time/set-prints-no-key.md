# `rouse set` could not safely be run again

**Found by.** An independent reading of the clients.

**Showed.** With no answer, `set` failed and gave no key. A second run was a new change, which could undo a later one.

**Cause.** The Java client drew the key out of sight.

**Fix.** `set` takes `--key`, and prints it when there is no answer, as `put` does. The Java client's `set` takes one too. It costs nothing.

**Test.** `AnswersOnABadDayTest.aSettingWithNoAnswerGivesTheKeyWithWhichToAskAgain`.
