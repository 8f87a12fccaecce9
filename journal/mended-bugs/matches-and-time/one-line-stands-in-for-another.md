# One line's reading met another line that had found nothing

**Found by.** The seeded simulation, seeds 9518283 and 9511248, after the fix for [two-lines-on-a-sensor-swallow-a-match](two-lines-on-a-sensor-swallow-a-match.md). Both hold at 95a32ad4.

**Showed.** A rule had two lines on each sensor. A sensor broke first one and then the other within 3 ms, and then fitted both. The rule did not fire again. In the other seed two brief matches had no record.

**Cause.** `Hindsight` tries a past moment on the tuples of all lines of a bag together. Each line keeps its own times, and they can differ by a few milliseconds for one change. So a line that had found nothing was met by the other's newer tuple, and the break seemed never to have been.

**Fix.** Where a match that has fired might be resumed, a tuple does not count at a moment at which a line that it fits had found nothing.

**Cost.** None that was measured.

**Tests.** Both seeds, in `FailingSeedsTest`. They fail without the fix.
