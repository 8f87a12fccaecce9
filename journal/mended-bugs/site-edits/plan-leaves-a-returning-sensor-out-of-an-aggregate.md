# `plan` left a sensor that returns to service out of its aggregate

**Found by.** An independent test of the operator's tools.

**Showed.** An edit put the warmest room's sensor back into service, and the air handler moved. `plan` listed no firing.

**Cause.** It judged an aggregate's members by their health before the edit, which was `out-of-service`.

**Fix.** Such a member is taken to work, as it already was for rules on `health`. `plan` goes by its last logged reading.

**Cost.** None.

**Tests.** `ForecastTest#aSensorThatReturnsToServiceCountsInItsAggregate`, and the case `plan-leaves-a-returning-sensor-out-of-an-aggregate`.
