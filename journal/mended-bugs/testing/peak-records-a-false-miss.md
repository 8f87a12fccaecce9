# The judge called skipped readings false misses in a run that was cut short

**Found by** `checks/independent/run --peak --blackouts --seed 75301`, once. It was listed as peak-records-a-false-miss.

**Showed.** `missed-is-true` failed three times. The one record that was read told of readings skipped for lack of processor time.

**Cause.** The judge accepts such a record only beside the building's alarm `skipped`, and alarms are read at the end of a run. That run was cut short by [a crash](../matches-and-time/early-gateway-stops-a-starting-node.md), with 19 promises not judged.
With no alarms in the record, every such record "had no cause". The shard raises the alarm just before it logs a summary, at most once in 5 s.

**How sure this is.** The run's record was not kept, so this is not proved of all three. A history with one summary and no alarms fails the old judge under that name. The run needs 32 idle cores, and was not repeated.

**Fix.** The judge does not ask for the alarm in a run whose alarms were never read. Such a run does not pass in any case.

**Test.** `UnreadAlarms` in `checks/independent/tests/test_skipped.py`.
