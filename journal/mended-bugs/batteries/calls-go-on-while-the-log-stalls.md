# A gateway called a device for as long as the log stalled

**Found by** soak seed 100000101, as `battery-bound`: a device with 0.1 µA spent 32,450 µC in 26 s, and may spend 31,920. All disks were slow, and its building kept losing its leader.

**Cause.** A tentative prepare lets the gateway wake its device while the log takes the part's number. It must not be sent yet, so the calls had nothing to follow them, and went on
until it was logged. Usually that is 3 ms. Here it was over 3 s, at up to 69 calls a second. Release 0.4.1 has the same code. The seed had passed before only by its timing.

**Wrong guess:** the leader's new intake, since the seed began to fail on the day of that change.

**Fix.** A device with nothing but tentative prepares is called for 250 ms, which a distant majority does not need, and again when one is logged. A healthy log's timing is unchanged.
Ending the calls after 50 ms, as for an expected prepare, was not tried: it would add a call to each firing of a building whose replicas are far apart.

| | calls before | after |
|---|---|---|
| One command, syncs of 300 ms | 30 | 20 |
| Syncs of 700 ms | 51 | 20 |
| The seed's device | 95, and 32,922 µC | 42, and 22,860 µC |

**Cost.** After such a stall the vote can come one call later, which was 16 ms. **Test.** `StalledLogCallsTest`.
