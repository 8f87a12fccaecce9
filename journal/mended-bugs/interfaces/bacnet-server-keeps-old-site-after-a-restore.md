# The BACnet server kept a lost cluster's site

**Found by.** An independent test of the connectors, on real processes.

**Showed.** A restored site got the version number of the lost one. The running server went on taking writes to a point that it had closed.

**Cause.** The site was read only when its number changed.

**Fix.** It is also read after any time without the cluster.

**Cost.** One more reading of `points.csv` and of every device after each outage.

**Test.** `BacnetExporterTest.theSiteIsReadAgainAfterAnOutageThoughItHasTheSameNumber`.
