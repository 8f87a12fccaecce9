# A transaction across sites passed queued puts

An independent test on real processes found it. When a line came back, an `across sites` put arrived before 300 that had been answered earlier, and the clinic kept the older tariff.

Such a transaction binds its lines at the far building, and never looked at its home's parcels. A round now waits while a transaction that began before its own has a parcel for such a building.
Within a site, just after a move, it waits only for parcels to the same bags. Waiting for an empty queue was passed over, since a steady flow would starve it.

The cost is that it aborts if the backlog outlasts its deadline. `PutAtAnotherSiteTest#aTransactionAcrossSitesComesAfterThePutsThatWereQueuedBeforeIt` shows it.
