# The rest of a stage goes ahead without its superseded command

**Found** by reading, by the author of the fixes of stages. The bug is open.

**Showed.** In the simulation, a stage waited to start a fan and open a damper. A `safety` put stopped the fan, and the damper then opened.

**Cause.** Only later stages wait for the alarm `dropped`. The outputs end as the two commits would have left them in their order, but the damper moves after the stop.

**No fix was tried.** Holding the rest back needs the stage's other buildings to wait too, and must spare a `safety` stage. The check `then-order` would have to change with it.

**Test.** `WholeStageTest` has the expected failure.
