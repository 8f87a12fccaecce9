# The check on missed matches saw too much, and too little

**Showed.** `no-silent-miss` demanded attempts for matches that the room never had. It passed over most timed rules, and readings of two devices that were logged out of order.

**Cause.** It took a device's readings in the order of publishing, which a lock can change, and knew nothing of readings that were logged and then wiped.

**Fix.** `LoggedReadings` gives them in the order of their numbers, and leaves a point unknown after a reading that was never published. The check now judges timed rules through failures of coordinators and on store bags, and several sensors by when their readings were taken. `match-timing` now covers `none` lines, alternatives, and the first firing of a rule with variables. What is still passed over is in docs/reference/scenarios.md.

**Tests.** `SilentMissTest`.
