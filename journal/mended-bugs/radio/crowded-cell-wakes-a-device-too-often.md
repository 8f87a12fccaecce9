# A rule on 120 actuators woke one of them 21 times

**Found by.** `FieldTest`, once the radio's fixes were merged.

**How it showed.** The rule committed at its first attempt and every damper moved once, but one got 21 wake calls, where the test allows 20. It was 20 until
[radio protocol 3](../security/stolen-sensor-moves-its-cell.md) moved the random streams.

**Cause.** There were two.

- A crowd's commit comes with a dozen calls to its group, so that the worst path hears one. A device that had acted and gone to sleep was woken by each of the rest.
- The last voters are still listening at the commit, for 64 ms. They got the three copies that fitted, and the gateway then took them for told. In the trace one missed all three, acted 4 s late when it was polled, and was called ten times more.

**Fix.** A device that is woken by a call for a lock that has ended stops hearing calls for the rest of the brief's `call` time, in which it ignored them anyway. A last voter stays on the list, and is called and told with the rest.
The second fix alone left the worst device at 17 to 24 calls, over nine sizes from 100 to 130.

With both, the median device gets 6 or 7 calls where it got 11 or 12. The worst got 14 to 18 at eight of those sizes, 15 at 120, and 21 at 125: a device with bad luck is still called until it answers.

**Cost.** One wake by timer, to end the mask.

**Tests.** `FieldTest.aRuleOnAHundredAndTwentyActuatorsWakesEachAFewTimes`, with the same limit, seed and workload, and `theLastVotersOfACrowdActWithTheRest`.
