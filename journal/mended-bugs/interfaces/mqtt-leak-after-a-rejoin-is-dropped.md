# A leak in the first message after a rejoin is dropped

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** A sensor's counter began again with a message that said it was wet. It stayed `ok` and dry, and a `rd` of that committed. So it was with a second message under one time stamp.

**Cause.** A message whose stamp has not risen is no report, and left the old reading standing.

**Fix.** It ends the readings that it contradicts, so the sensor raises `fault` and nothing commits on it. Believing it was passed over, since a replayed old frame or an echo of another program's command looks the same. Those now cause a `fault` until the next report, and the leak's own alarm waits for that report too.

An independent test of the first fix still lost the leak if the device joined twice, so that two messages had the counter 0, or if a message under the same stamp also moved an actuator. Those now end the reading too.

So does a live message from a bridge whose clock has been set back, whether or not the connection broke before it.

**Cost.** A bridge that sends live reports before its backlog looks like one whose clock was set back. Each sensor that its backlog contradicts raises `fault` until its next report.

The fix for a clock that is set back caused resent-mqtt-reports-stop-a-rule: a bridge sent dry and wet again, and the valve was still open 14 s later.
Counters have since gone, and a resent message changes nothing. See [the design](../../decisions/wired-equipment/mqtt-reports-go-by-their-time.md).

**Tests.** The case of this name, and `MqttPortTest.aMessageThatMayBeNewEndsOnlyTheReadingsThatItContradicts` and `messagesThatComeAgainChangeNoReading`.
