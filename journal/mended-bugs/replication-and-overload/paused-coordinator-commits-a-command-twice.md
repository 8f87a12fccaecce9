# A coordinator that was paused for 11 minutes committed commands a second time

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** Three commands timed out on a paused node, and committed through the next. Eleven minutes later the first went on, and all three committed again. A stopped pump moved.

**Cause.** The requests lay in its sockets until their keys had expired.

**Fix.** That of [frozen-coordinator-replays-admin-orders](../interfaces/frozen-coordinator-replays-admin-orders.md): a node that has stood still for a minute passes on no transaction from before then, or from the 2 s after.

**Cost.** Those 2 s. A forward step of the date and time by over a minute costs them too.

**Test.** `PauseDetectorTest` and `LateOrderTest.anOrderThatIsNoLongerAwaitedGoesNoFurther`.
