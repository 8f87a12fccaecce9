# Two hangs of a disk that overlap mislead the judge of plant rooms

**Found by.** `rouse soak --bacnet`, at the seed 84000482.

**Showed.** A gateway started on a disk that hung from 14.7 s to 28.2 s, and again from 27.4 s to 38.3 s. It ended a hold at 40.9 s, and failed `settles`.

**Cause.** A gateway cannot start without its disk. `Calm` allows for that until the end of the hang in which it started, and does not join the next hang to it.

**Fix.** `Calm` joins hangs that overlap before it classes them. Hangs with any time between them stay apart.

**Tests.** `PlantJudgeTest.twoHangsOfTheDiskThatOverlapExcuseWhatOneWould` and `aHangThatBeginsAfterTheGatewayHasHadItsDiskExcusesNoLateEndOfAHold`.
