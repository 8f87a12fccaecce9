# A stage went on pausing after its device was back

**Found by** reading 0.5.0, and shown in the simulation.

**Showed.** After two minutes of a fault, a stage had not moved its damper 3 s after the fault had ended. Its pause can be 25 s.

**Cause.** The pause between attempts doubles, and nothing ended it.

**Fix.** If an absent device stopped the last attempt, its return ends the pause. That holds only for a device of the building that runs the stage.

**Cost.** Each change of health has such stages reviewed.

**Tests.** `StageInItsTurnTest#aStageGoesOnAsSoonAsItsDevicesFaultEnds`.
