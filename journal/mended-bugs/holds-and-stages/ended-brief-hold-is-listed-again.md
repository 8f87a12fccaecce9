# A brief hold that had ended was listed again

**Found by.** The tester of a fix for [late-brief-hold-is-not-listed](late-brief-hold-is-not-listed.md), which brought it.

**Showed.** A gateway died just after delivering a hold of 20 s. On its return a running fan was shown as stopped under that `safety` hold, for 20 s.

**Cause.** That fix took a late acknowledgement for a late delivery.

**Fix.** It is undone. The other bug has since been fixed in another way.

**Test.** `LateHoldTest.aHoldWhoseAcknowledgementIsLateIsNotListedOnceItHasEnded`.
