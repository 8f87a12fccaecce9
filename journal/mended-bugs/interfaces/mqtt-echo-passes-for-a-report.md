# An echo can pass for a report

**Found by.** A review of the manual's limits.

**Showed.** A report is lost between the bridge and the broker, and no connection of the gateway's breaks. The bridge then echoes a command under that report's stamp, and the part is `applied`.

**Cause.** The stamp is above the last one that the gateway saw.

**Fix.** The message is byte for byte that of a device that has obeyed. So an actuator is sent nothing unless its bridge is known not to echo. See [the design](../../decisions/wired-equipment/mqtt-reports-go-by-their-time.md).

**Test.** `MqttPortTest.anActuatorIsBelievedOnlyBehindABridgeThatIsKnownNotToEcho`, and `MqttColumnsTest.anActuatorBehindABridgeOfNoKnownKindNeedsTheSitesWord`.
