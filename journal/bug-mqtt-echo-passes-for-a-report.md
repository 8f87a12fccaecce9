# An echo can pass for a report

**Found by.** A review of the manual's limits.

**Showed.** A report is lost between the bridge and the broker, and no connection of the gateway's breaks. The bridge then echoes a command under that report's stamp, and the part is `applied`.

**Cause.** The stamp is above the last one that the gateway saw.

**Still open.** The message is byte for byte that of a device that has obeyed. Waiting for a second message would not help with a bridge that keeps its echoes, and an honest device may send only one. It cannot happen behind Zigbee2MQTT, where an echoing device is refused, or behind a bridge that does not echo.

**Test.** `MqttDevicesTest.anEchoWithTheStampOfAReportThatWasMissedConfirmsNothing` is expected to fail.
