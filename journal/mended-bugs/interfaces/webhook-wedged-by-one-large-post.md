# A backlog that was too large for the receiver stopped the webhook for good

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A receiver with a limit of 100 KB was down while 600 alarms were raised. Every later post held them all and got 413, so a new gas leak never arrived.

**Cause.** Each post had all that was owed.

**Fix.** A post has at most 100 alarms, open ones first, and half as many after a failure. One that fails alone [takes turns](webhook-starves-an-alarm-that-failed-once.md) with the rest.

**Cost.** A burst takes several posts.

**Test.** `WebhookTest.neitherALongBacklogNorOneAlarmThatTheReceiverRefusesKeepsBackTheOthers`.
