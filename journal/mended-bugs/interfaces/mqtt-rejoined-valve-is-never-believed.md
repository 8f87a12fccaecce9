# A valve that joined again was never believed

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** A LoRaWAN valve at 80 lost power, closed, and counted its frames from 0. After 20 reports of 0 it still showed `ok` at 80, and a `rd` of 80 committed.

**Cause.** Any message whose stamp had not risen was searched for echoes, and a value that was taken for one was left out of all later reports.

**Fix.** A counter that falls, or a time that steps back to the present, is no echo. And a value that may be an echo is passed on as such, where it was dropped. It confirms no command. But if Rouse never commanded it, then either the device has it or somebody else has ordered it, and both are an override. That also covers two reports under one coarse stamp.

**Cost.** Another client's command that a bridge echoes and keeps is an override even if the device never got it.

**Test.** `MqttDevicesTest.aValveThatJoinsAgainClosedShowsAnOverride`, and the two tests after it.

Release 0.5.0 replaced the guessing at echoes and counters, and its tests, with [another design](../../decisions/wired-equipment/mqtt-reports-go-by-their-time.md).
