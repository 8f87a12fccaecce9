# A loop moved its outputs after its sensor had failed

An independent test of the core found it on real processes. A loop's step waited for a held valve. Its only sensor went to `fault`, and when the hold was released the step opened the valve and started the pump.
A step can wait for its whole deadline, which is up to 25 s.

## The cause

Before the decision, `ControlLoop.stillWants` looked at `when` alone. Most loops read their sensors and have their `if` in `do`, which was judged only at the turn.

## The fix

It solves all the lines again, with the elapsed time and integrals that the step began with. So a failed sensor, an aggregate below its quorum and an `if` that has turned false all end the step.
A new reading that still meets the lines does not. Ending the step for that was passed over, since a loop with a restless sensor and a sleepy actuator would never commit.

## The cost

Each step solves its lines once more. No format changes.

`LoopInputsTest` has four cases of this that failed before, and one that guards against ending a step needlessly. The case `loop-moves-on-a-failed-sensor` shows it on real processes.
