# An alarm whose post had failed waited for as long as others kept coming

**Found by.** The tester of the fix for [webhook-wedged-by-one-large-post](webhook-wedged-by-one-large-post.md), on real processes.

**Showed.** After one 503, a gas leak was not posted for 40 s, while a door's alarm was posted 25 times.

**Cause.** That fix repeated it only when nothing else was due.

**Fix.** Such alarms have every other post.

**Cost.** While the receiver keeps refusing one alarm, the others go at one post for each refusal.

**Test.** `WebhookTest.anAlarmWhosePostFailedIsNotKeptBackByOthersThatKeepComing`.
