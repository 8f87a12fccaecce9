# A sensor's overflow in a pause made a false miss

**Found by** `rouse soak --rooms --from 311020138`, as `no-false-miss`.

**Showed.** A flickering sensor ran out of room during an outage, and was heard once its building was paused. The 6 s for which it had kept nothing were recorded as a sure miss.

**Cause.** A pause has its own reading of samples, which did not take an overflow for a gap.

**A wrong guess** was that the last reading had overtaken the news of the overflow. It had not, but that gives the same false miss, since a pause showed samples as they came.

**Fix.** An overflow is a gap in a pause too, and a sample waits for those before it once the device is in step.

**Test.** `MissedTest#readingsThatASensorPassedOverInAPauseMakeNoSureMiss`, in both orders.
