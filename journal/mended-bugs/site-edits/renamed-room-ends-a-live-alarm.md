# Renaming a room ended an alarm whose cause lasted

**Found by.** An independent test of [the fix for renamed rooms](renamed-rule-fires-again.md), on real processes. That fix caused it, so no release has it.

**Showed.** A rule had raised "too hot in h/room-1" and "call the engineer". The room was renamed while still hot, and the first alarm closed. A shelving of such a text was lost too.

**Cause.** The rule kept its match, and its alarm kept the old words. An alarm in words that the rule no longer has ends once the rule has any other.

**Fix.** `AlarmRenames` puts open alarms and shelvings into the heir's words. Only keeping the old alarm open was passed over: it would send people to a room that is gone.

**Cost.** An open alarm's text can change under its id.

**Tests.** The case `renamed-room-ends-a-live-alarm`, and `SuccessionTest#alarmsThatNameARenamedRoomLastAndStayShelvedInTheirNewWords`.
