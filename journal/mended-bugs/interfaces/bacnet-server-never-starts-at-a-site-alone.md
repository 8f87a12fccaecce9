# The BACnet server did not start at a site whose line was down

**Found by.** An independent test of the connectors, on real processes.

**Showed.** It answered no request, though the site's own API served all its points.

**Cause.** It needs `points.csv`, which only the catalog has.

**Fix.** It keeps a copy beside its objects file, and shows that if the catalog cannot be reached.

**Cost.** It takes no writes until it has read the site, which may have closed a point since. A server that has never run has no copy.

**Test.** `BacnetExporterTest.aServerThatCannotReachTheCatalogStartsWithThePointsThatItLastHad`.
