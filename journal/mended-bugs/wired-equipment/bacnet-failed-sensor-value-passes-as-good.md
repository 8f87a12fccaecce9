# A failed probe's -40 passed for a reading

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** On a controller without ReadPropertyMultiple, a probe failed between the request for its flags and that for its value. A loop opened a heating valve for good.

**Cause.** The answers of separate requests were put together as if they were of one moment.

**Fix.** `PiecewiseReading` reads the flags and the priority array before and after the value, and takes the value only if they have stayed the same. Swapping the order would have moved the race to the probe's recovery. A reading that equals the last whole one needs no second look. A fault that comes and goes between the two looks, within two round trips, cannot be seen.

**Cost.** On such controllers a reading that has changed takes one more request for a sensor, and two more for an output.

**Test.** `FailedRequestsTest.aProbeThatFailsOrRecoversBetweenTwoRequestsNeverGivesItsFailureValue`.
