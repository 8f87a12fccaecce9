# The webhook missed an alarm while a post hung

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** The endpoint took a post and did not answer. A `fault` that stood for 6 s meanwhile was never posted.

**Cause.** One thread looked and posted in turn.

**Fix.** Each has a thread. A post that succeeds settles only the alarms that were in it.

**Cost.** None measured.

**Test.** `WebhookTest.anAlarmThatComesAndGoesWhileAPostIsUnderWayIsPostedAfterIt`.
