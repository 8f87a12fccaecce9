# An order to another site's setpoint was dropped if its range narrowed meanwhile

**Found** by reading. A trial on real processes did not show it, since it needs an earlier order in the bag.

**Showed.** A setpoint stood at 2 by an order. An order of 9 was on its way when an edit narrowed the range to 0..7. The setpoint stayed at 2. With no earlier order, or had it arrived a moment sooner, it would be 7.

**Cause.** Of two orders, `SettingBag` kept the newer only if it was within the present range.

**Fix.** A committed order counts if it is a number, and is clamped as the manual says of any change whose range has narrowed. That covers an order that waits after `then` too. An alarm on arrival was passed over: the order was sound when it committed, and an edit raises none for one that has arrived.

**Cost.** A rule from an old stored site that works out a number beyond the range now moves the setpoint to the end of its range, as it already did for a setpoint with no order.

**Test.** `PutAtAnotherSiteTest#anOrderThatIsOnItsWayWhenItsSetpointIsNarrowedCountsAsOneThatHadArrived`.
