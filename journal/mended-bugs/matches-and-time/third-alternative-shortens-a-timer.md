# A third alternative made a timer run out early

**Found by** `soak --rooms` seed 83103561, under `match-timing`. A `when for 10s` fired after 6 s.

**Cause.** One sensor was wiped, and a second took its match over, so the timer began again. Then a third came to fit, and the timer counted from that until the second had vouched for the match.
The timer remembered only its newest start. By the time that was taken back, the steps of the earlier one had been forgotten, and it counted from the match's first beginning.

**Fix.** `MatchTimer` remembers each of its starts, and keeps the newest whose steps have gone.

**Cost.** None.

**Test.** `HiddenMatchesTest.aTimerDoesNotGoBackBeforeAWipedSensorsGapWhenAThirdAlternativeJoinsIn`.
