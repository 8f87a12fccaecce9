# Many matches behind a late reading share one record

**Open. Found by** `soak --rooms` seed 93000511, which fails `no-silent-miss` on 0.4.1 too.

**Shows.** One alternative comes to fit while it is jammed. Meanwhile another line is met and unmet 58 times. When the late reading arrives, 32 of those matches are recorded as `missed`.
The rest share one `may_have_missed`, "readings came too late to tell", which raises the alarm. The promise is a record for each, unless readings were skipped.

**Cause,** by reading. `MatchTimeline.forgetSteps` keeps 64 steps of a line, or 512 while a match is in doubt. None is here, since the jammed sensor last showed that it did not fit. With 20 matches nothing is lost.

**Test.** `FlickerBehindASilenceTest#sixtyMatchesHaveARecordEach` is expected to fail.
