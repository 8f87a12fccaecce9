# The end of a hold starts a pump against a valve that has lost power

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A timed hold kept a pump at 0 over a base value of 80. A power cut cleared its drive and its valve, and the valve stayed away. When the hold ended, the pump was written 80.

**Cause.** Only the command in force at a restart is [judged by its interlocks](../matches-and-time/restarted-pump-runs-against-its-valve.md), and 0 is safe. Afterward a silent valve counts as standing where it was last seen.

**Fix.** A lease names the points that are in an interlock. The gateway notes which command was in force when the equipment or the gateway restarted. If a hold then ends at such a point and uncovers a value other than zero or false, that value is judged as a lost command is. Judging every uncovered command was passed over, since stops would wait for the coordinators.

**Cost.** That end of a hold needs the coordinators. One new field on the wire, and none in the log.

**Two mistakes of that fix** showed in an independent test on real processes. A hold that ran out while the gateway was down ended before the first lease had named any point, so the pump still started. Such an end is now judged when the lease comes. And after a gateway's restart, a hold at 90 over 60 did not end while the valve was silent. A step toward zero is no longer judged. That is decided by the tuples' values, since a BACnet command also carries its slot and never passed for zero.

**Tests.** `LostCommandsTest.aPumpThatWasHeldOffThroughThePowerCutWaitsForItsValve` and `aBoostEndsAfterAGatewaysOutageThoughTheValveIsSilent`, and the case `hold-ends-across-a-gateway-restart`.

**A third mistake** showed in a review, in the simulation and then on real processes. A pump lost a hold at 90 in a power cut, and waited for its valve. Its gateway went down, and the hold ran out. On its return the gateway took the base of 60 for a step down, and started the pump.
The end of a lost hold is now judged like a rise, unless the output is known to run. So a pump that was written its hold just before its gateway died may keep it until its valve is seen.
`LostCommandsTest.aHoldThatThePumpLostStartsNothingByEndingInAGatewaysOutage` and the case's variant `lost` show it.
