# The echo of a command to a Zigbee group passes for a report

**Found by.** A review of `ZigbeeSettings`, by reading.

**Showed.** In a directed test, a changed value under an unchanged stamp was believed of a device with `optimistic: false`, though the bridge had a group that echoes. No real bridge was tried.

**Cause.** Only the devices' settings were read.

**Fix.** While any group echoes, no device counts as free of echoes, so a report needs a new stamp. A group that is mapped as a device is refused while it echoes.

**Test.** `MqttPortTest.theEchoOfACommandToAZigbeeGroupIsNoReportOfItsMember`.

Release 0.5.0 replaced the guessing at echoes and counters, and its tests, with [another design](../../decisions/wired-equipment/mqtt-reports-go-by-their-time.md).
