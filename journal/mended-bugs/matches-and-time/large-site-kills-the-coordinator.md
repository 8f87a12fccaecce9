# A large site kills the coordinator

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** With a heap of 300 MiB, `apply` ran it out of memory with 60,000 devices of short names, 400,000 gateways, or 90,000 rows of routes for 100 buildings. 310,000 limit alarms killed it at its next start too. 40,000 devices and 150,000 limits fitted.

**Cause.** `SiteWeight` counted only the characters of tables, and nothing that `alarms.csv` expands to.

**Fix.** It also weighs rows, limits, and each building's copy of a route. These are estimates from the sizes above, so a site near the limit that would have fitted can be refused. A first guess of 400 bytes for a route still let 7,000 rows for 100 buildings kill the node. The campus weighs 151 MB more.

**Cost.** An independent test applied the campus with 2 GiB, and ten times that with 12 GiB, each on one node. With 300 MiB and 100 buildings, the code before the fix could edit a site with 3,000 rows of routes, and died of an edit with 4,000. It restored 4,000, and died restoring 5,500. Now the site with 4,000 still runs and is backed up, but its restore is refused until the coordinator has more heap.

**Tests.** The case of this name, and `SiteLoaderTest.aCoordinatorWeighsWhatShortRowsStandFor`.
