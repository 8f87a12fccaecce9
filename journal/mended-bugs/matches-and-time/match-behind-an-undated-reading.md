# A match behind a reading without a date had no record

**Found by** `soak --rooms` seed 77330437, under `no-silent-miss`.

**Showed.** All coordinators were down for 36 s. Meanwhile a sensor cleared, lost power, and came back fitting. A client ended that second match just before the sensor's backlog arrived. Only the first match got a record.

**Cause.** The reading from before the power cut is dated by a guess, which after an outage is the present. The next reading is 12 s old, but has to be put after it, and so after the client's change. The timeline then has no second match.

**Fix.** `MissRecorder.wasPutOffPastAMatch` looks at the time between such a reading's own date and its place. If the other lines may have held and ended in it, the rule gets `may_have_missed`.

**Test.** `UnseenReadingsTest#aMatchBehindAReadingWithoutADateIsOnRecord`.
