# A far detector spends too much in a storm of alarms (open)

**How it showed.** In `storm` on seed 4401 the detector, three hops out, spent 0.45 of a day in the hour, where the target is 0.25. That is within the battery table.

**Cause.** It was traced frame by frame. The target leaves 180 ms awake for an alarm and its end together. At 20% loss on each hop, each of the two reports takes 40 to 170 ms until a call confirms it.
The detector then wakes 237 ms after its reading to hear the outcome. That time suits a room. The 200 dampers had voted only after 375 ms in the alarm that was traced, and the detector listens until then.

**Not tried.** A later meeting for the sensor of a wide rule. A brief has one byte for that time, so it ends at 255 ms. By the figures above it would save about a third of an alarm's cost, which does not reach the target.

**Test.** `RadioFiguresTest.aDetectorThreeHopsOutSpendsAQuarterOfADayInAnHourOfAlarms` is expected to fail.
