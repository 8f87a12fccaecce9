# Swapping two rooms' detectors ended the order that disabled one room's rule

**Found by.** A tester of the operator's commands. No release had it.

**Showed.** The smoke detectors of two labs changed places, and the fans stayed. The order went to the other lab, so the fan that somebody
was working on started, and the other did not.

**Cause.** A zone counted as renamed once any one of its devices was. Since the fix for `refused-apply-disables-a-rule`, that also ended the order under the old name.

**Fix.** A zone in which a unit stays, or is replaced under its name, keeps its order. The order then follows only an actuator into another zone.

**Cost.** After a swap of two fans both rooms' rules are disabled, since either the room or the fan may have been meant. Each shows as an alarm.

**Tests.** `DisabledThroughEditsTest.anOrderStaysWithARoomThatOnlySwapsItsSensor`, and the one after it.
