# The rest of a stage went ahead without its superseded command

**Found** by reading, by the author of the fixes of stages.

**Showed.** In the simulation, a stage waited to start a fan and open a damper. A `safety` put stopped the fan, and the damper then opened.

**Cause.** Only later stages waited for the alarm `dropped`. The outputs end as the two commits would have left them in their order, but the damper moves after the stop.

**Fix.** A countered part holds up its own stage too, in every building, until the alarm is acknowledged. A `safety` stage goes ahead, since the rest of it may shut the gas. So does one that only has tuples left.

**Cost.** `StagedPart.is_tied`, in cluster version 5. A branch does not know the other buildings' lines, so it raises `dropped` even where its command was alone in its stage.

**A second look.** An independent test found that the damper of a last stage still opened if an edit had made the fan's command impossible. It now waits too.

**Tests.** `WholeStageTest`, which also acknowledges the alarm amid failovers, and `EditUnderWorkTest#theRestOfALastStageWaitsWithACommandThatAnEditMakesImpossible`.
Both checks named `then-order` demanded that the rest go on. They now forbid it until the acknowledgement and demand it afterwards, as `StageChecksTest` and `test_superseded.py` show.
The independent check newly accepts the alarm of a lone command away from its home. Its workload has no later stage of two commands.
