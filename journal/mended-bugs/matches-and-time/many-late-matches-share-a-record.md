# Many matches behind a late reading share one record

**Found by** `soak --rooms` seed 93000511, which fails `no-silent-miss` on 0.4.1 too.

**Shows.** One alternative comes to fit while it is jammed. Meanwhile another line is met and unmet 58 times. When the late reading arrives, 32 of those matches are recorded as `missed`.
The rest share one `may_have_missed`, "readings came too late to tell", which raises the alarm. The promise is a record for each, unless readings were skipped.

**Cause,** by reading. `MatchTimeline.forgetSteps` keeps 64 steps of a line, or 512 while a match is in doubt. None is here, since the jammed sensor last showed that it did not fit. With 20 matches nothing is lost.

**Fix.** There is one bound, of 512 steps, and the promise names it. The matches before it share one record, which now gives the time that it covers.

No exact count can be kept past a bound. How many of the forgotten changes made a match depends on when the late line began to fit, so a count needs the time of each.
Asking the unheard line once the steps crowd would not help either, since it is jammed. The cost of the larger bound is heap, and only for a line that changes over 64 times while another is unheard.

**Tests.** `FlickerBehindASilenceTest#sixtyMatchesHaveARecordEach` failed before. That class and `ForgottenStepsTest` go past the bound.
