# A match that passed on before it fired is also missed

**Found by.** Two testers of the rules, in random loads on real processes.

**Shows.** Two detectors of an `rd any` are cut off. One sees smoke, the second does too, and the first clears. The first is heard again before the second.
The one match commits, and is also recorded as `missed`.

**Cause.** By reading the code: the first backlog shows a match that came and went, which is recorded at once. The second begins what seems a new match.
`FiredMatch` joins the two only if the first has fired.

**Tried.** Nothing, for lack of time. The record would have to wait for the other detectors, and a dead one must not put it off for ever.

**Mended** by [the timeline](../../decisions/rules/match-timeline.md). A match is recorded only once it is surely false on both sides. The other detectors are asked, for a wake period and 10 s, and then the record says "may have".

**Test.** `LateReadingsTest.aMatchThatPassedOnInAnOutageBeforeItFiredIsNotMissedToo`.
