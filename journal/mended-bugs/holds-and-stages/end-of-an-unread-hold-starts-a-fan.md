# The end of a hold that was never read back started a stopped fan

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A fan at 30 accepted a hold at 80 for 8 s, and its gateway was killed before the feedback showed it. The fan was stopped at its panel. The gateway returned and wrote 30. 0.4.0 shows an override. In a directed test with feedback that still showed the base value, the end of the hold was never written.

**Cause.** A restart [brings back the wait for a read-back](../wired-equipment/gateway-restart-restarts-a-stopped-fan.md). A command that came during that wait inherited its leave to show anything, and took the hold's value to have stood.

**Fix.** After a write that went unwatched, the next command needs a reading that Rouse's own writes explain. A return to the earlier value is always written.

**Cost.** Feedback that is between the two values at that moment shows as an override until it arrives.

**Test.** `OverrideTest.aHoldThatEndsAfterARestartWithItsFeedbackUnseenIsEndedUnlessTheFanWasStopped`, and the case of this name in `checks/bugs`.
