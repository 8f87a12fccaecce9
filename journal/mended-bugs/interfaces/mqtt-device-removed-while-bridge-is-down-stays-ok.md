# A device that left while the bridge was stopped stayed on the broker

**Found by.** An independent test of the connectors, on real processes.

**Showed.** A smoke detector was removed from the site while `rouse mqtt` was stopped. New subscribers were still told that it was `ok`.

**Cause.** The bridge deleted only what the same process had published.

**Fix.** As it starts, the bridge subscribes to its own readings, until ten looks have brought no retained one. It deletes each whose building has gone, or whose building has listed all its devices without it. A list on the bridge's own disk was passed over, since a bridge has no state and may move.

**Cost.** The bridge receives its readings once at each start, and needs the right to subscribe to them. If the broker refuses that, the bridge logs it and goes on.

**Test.** `UnconfirmedEventsTest.whatAnEarlierBridgeLeftOfARemovedDeviceIsDeletedOnceThatIsKnownToBeGone`.
