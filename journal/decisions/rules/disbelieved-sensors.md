# One place says how far a sensor counts

**Problem.** A sensor that was faulty, overridden or out of service refused to vote, and still counted by its last reading everywhere else. Three trials
showed a hidden fire, a hidden leak and a false trend. A test of 24 cases over matches, timers and early events, in one building and across two, failed 23.

**Design.** `SensorTrust` has two answers, and reuses what rules already know.

| The device | Is treated like | By |
|---|---|---|
| says that it is faulty or overridden | a silent one | Its watermark stands still, and its return is a gap. |
| is out of service | one with no valid reading | Its rules' view hides its readings, and a tuple in its copies tells other buildings to. |

No timer, early event or doubt needed a case of its own, and another building needs no new field.

## Options

| option | result |
|---|---|
| Hide a faulty device's readings too | Its match would end, and its return begin a new one. A lesser rule would then commit twice for one match, unmarked. |
| Take an out-of-service device's readings out of its bag | The person who tests it could not see them, and a device tells only of changes, so they would have to be stored elsewhere. |
| Keep the reading that it had when it was taken out | A stuck sensor would still carry its match, which is the bug. |
| A gap after every fault | It failed `WiredFanTest.aTimerOutlastsADriveThatRefusesOneReadingNowAndThen`: a busy drive would keep a `safety` timer from ever running out. Wired equipment now has the 3 s that its silence has. |

Hiding a reading could have silenced an alarm. A rule on smoke and a hood's status, with the hood's sensor out of service, used to be `blocked` in a fire.
So `InService` records `may_have_missed` when another line completes such a match. A change of the out-of-service sensor itself records nothing.

**A wrong first version.** Going out of service simply ended the match, and the feed left the readings out. `soak --plant` 9018 and 9024 then failed
`once-a-match`: the sensor's return fired a rule again for a match that had never ended. Now a match that has fired lingers on such readings, until the
rule matches without them. Other buildings need the readings for that, so they get them, with the mark.

**A trial of that second version** found three more faults. The match lingered on any such reading, so a stuck detector hid one that returned in alarm:
it now lingers only on those that carried it. Hiding a reading met a `none`: one that breaks a `none` now stays. The return counted as a blind time,
which fired a `safety` rule with `none` again: it is now only a time that was not followed. `DisbelievedSensorTest` has a case of each.

**The site's column is no order.** Soak seeds 10110975 and 86008536 failed `no-silent-miss`, since a device with `out_of_service` in `devices.csv` had its readings hidden too.
The manual says that a line which names such a device still uses it. Only an operator's order hides them now.

**Left.** A `none` that the sensor's reading meets still matches, and is refused. A new leader takes every fitting reading for a carrier.
