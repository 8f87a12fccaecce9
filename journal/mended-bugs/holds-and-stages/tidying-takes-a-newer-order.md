# A setting's tidying undid a committed change

Seed 782 of `SeededSharedOutputsTest` found it, the only one of 1,000 that failed. A setpoint had the orders 1 and 2, and its own transaction was to take the 1 out. A `set` to 1 came first, and that new order was taken instead.

The lines name tuples by value, and were worked out before they were bound. A derived change now commits only if its bag is as it was, and is otherwise worked out again at once. That costs an occasional aborted attempt in the history.

`SettingOrderTest#theTidyingOfAnOlderOrderNeverTakesAnEqualNewerOne` shows it.
