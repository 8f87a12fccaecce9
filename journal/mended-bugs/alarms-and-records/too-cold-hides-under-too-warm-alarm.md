# A fridge that froze hid under its acknowledged "too warm"

**Found by.** An independent test of alarms, on real processes.

**Showed.** With limits of 2 and 8, a fridge read 12, was acknowledged, and then read -5. Nobody was told.

**Cause.** A row of limits had one alarm and one delay. More widely, four classes each had their own idea of which alarms are the same, and none knew a side.

**Fix.** `AlarmKey` is the one identity: kind, subject and detail. The detail is a limit's side, a condition's point or transaction, or a text. Open alarms, conditions and shelvings go by it. Clients go by the id that the shard gives it. `Excursions` judges each `LimitSide` by itself. An alarm from before the upgrade gets the side that its text names.

The same mistake made a second broken probe only reword its device's acknowledged `fault`. Each probe now has its own. An edit of a limit's delay now also applies to one that is running.

**Passed over.** Taking the acknowledgement off when the other limit is passed. The shelf, the delay and the deadband would still have been shared.

**Cost.** New logged fields of cluster version 5. A device with many broken probes has as many alarms.

**Test.** `LimitAlarmTest`, whose model had the same mistake and now has two sides. `SeededAlarmsTest` keeps a model pager through random readings, edits and faults; 11 of its 12 seeds failed before.
