# A point took a write just after an edit had closed it

**Found by.** An independent test of the connectors, on real processes.

**Showed.** Within a second of an `apply` that closed a fan and gave it a smoke rule, a front end started the fan.

**Cause.** The server learned of edits once a second.

**Fix.** It asks for the site's version just before it sends each write. A write that is already under way as the edit is applied can still commit, since a transaction cannot name the version that it relies on.

**Cost.** One more request for each write.

**Test.** `BacnetExporterTest.aWriteIsNotSentOnceAnotherSiteIsInForce`.

**A bug of the fix.** The real-process case still showed it in one of six runs on busy cores. The cluster's version was compared with the server's *newest*, which had caught up while the write waited.
It is now compared with the version that admitted the write (`BacnetExporterTest.aWriteIsNotSentThoughTheServerHasCaughtUpWithTheSiteSinceItWasAdmitted`).
