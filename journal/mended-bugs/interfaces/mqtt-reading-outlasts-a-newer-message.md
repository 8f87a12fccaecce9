# An MQTT reading outlasts a newer message

**Found by.** An independent test of the connectors.

**Showed.** After a broker's outage, a `rd` committed on a sensor's earlier value, though a newer retained message differed.

**Cause.** A retained message has no known age, so it was ignored altogether.

**Fix.** It is still no report. But if its stamp may be newer, it ends each sensor's reading that it contradicts. So does the first live message after a gap.

**Cost.** Such a sensor has no reading until its next report.

**Test.** `MqttPortTest.aNewerRetainedMessageAfterAnOutageEndsTheReadingsThatItContradicts`.
