# A start that waited for another building committed in a breach

**Found by.** `rouse soak --plant --from 96101023`, with the check `interlocks`. The check is right.

**Showed.** A stage had its fan's vote, and waited for a device of another building. An exempt rule then broke the interlock, and the stage committed 64 ms later and started the fan.
In a directed test a pump started against a valve that had been shut for about a second. The gap was as long as the other building took.

**Cause.** A branch is judged as it binds, and again with its own votes. After that it relies on later transactions to heed its claims, and an exempt rule does not.
Within one building the second judgment and the commit are one step, so that case was safe.

**Mended.** When a commit has needed its exemption, `InterlockGuard` judges the waiting branches on that interlock once more. One that is now unsafe is reported lost, as if a device had withdrawn its vote.
Nothing changes in a run with no such commit.

**Still open: promised-start-outruns-an-exempt-rule.** A branch that is prepared for another building's transaction can only ask its home to abort. If the home decides before that word arrives, the command is carried out.
That takes one message's time, or longer if the message is delayed or lost. The alarms `exempted` and `interlock` are raised as for any such breach.
The gap closes only if the exempt `safety` rule waits for the other building, which may be cut off, or if a committed part is withheld.

**Tests.** `OvertakenByExemptTest`. Its two cases across buildings failed before. The case with a late message is expected to fail.
