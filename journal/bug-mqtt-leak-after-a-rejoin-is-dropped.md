# A leak in the first message after a rejoin is dropped

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** A sensor's counter began again with a message that said it was wet. It stayed `ok` and dry, and a `rd` of that committed. So it was with a second message under one time stamp.

**Cause.** A message whose stamp has not risen is no report, and left the old reading standing.

**Fix.** It ends the readings that it contradicts, so the sensor raises `fault` and nothing commits on it. Believing it was passed over, since a replayed old frame or an echo of another program's command looks the same. Those now cause a `fault` until the next report, and the leak's own alarm waits for that report too.

**Tests.** The case of this name, and `MqttPortTest.aMessageThatMayBeNewEndsOnlyTheReadingsThatItContradicts`.
