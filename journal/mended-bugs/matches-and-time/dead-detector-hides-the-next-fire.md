# A detector that died showing smoke hides the next fire

**Found by.** A tester of the core, on real processes.

**Showed.** One detector of an `rd any` saw smoke, the rule fired, and the detector died. Later another saw smoke. Nothing moved, and nothing said so.

**Cause.** The dead one's last reading keeps the match up, and a match fires once.

**Tried, and undone.** A new match began when only silent devices had kept the old one up and another came to fit. That mended the example. But a detector that had been jammed, and still saw the same fire,
was silent too, and the rule then committed twice for one match (`once-a-match`). The shard hears the same in both cases, so no rule can be right in both. A doubled commit is the worse fault.

**Checked again.** The argument holds for any length of waiting or asking, since a jam can outlast it. It does not hold once the first detector is heard again with the time at which it cleared:
[the rule then fires](short-outage-hides-the-next-fire.md). One that was without power cannot say when that was.

**What was kept.** A `safety` rule raises `missed`, with "may have missed a match", at that moment. A rule whose `do` uses a variable of the line fires again for a new value, as before.

**Mended** with [the timeline](../../decisions/rules/match-timeline.md), by a change of policy: for a smoke rule a doubled commit is not the worse fault. When a second detector comes to fit, the first is asked. If it does not answer,
a `safety` rule fires and says that it may be a repeat. Any other records that it may have missed a match.

**Test.** `DeadDetectorTest`.

## A detector that had only just died

**Found by.** The drill `dead-detector` of the independent check. If the second detector tripped 0.9 s after the first, which had died meanwhile, the rule had no second record.

**Cause.** For a second after it has heard a device, a gateway answers a probe by itself. The shard took that answer for the device's word, at the time of the answer.
It did the same with three other items that a gateway makes up: a refusal, a remembered acknowledgement, and the finding that an offer covers a part.

**Fix.** A rule's probe asks for a new frame, and the gateway marks the answer that rests on one. The shard dates an unmarked answer a second earlier, which also
covers gateways of 0.4.0. The other three items move no watermark, but for [an offer as of its age](../../decisions/processor-time/shorter-firing.md). The drill no longer waits 3 s.

**Cost.** One wake call where a detector was heard within a second of the question. Behind a gateway of 0.4.0 such a question takes 1.5 s longer.

**Test.** `DeadDetectorTest.aDetectorThatWasHeardJustBeforeItDiedHidesNoFire`.
