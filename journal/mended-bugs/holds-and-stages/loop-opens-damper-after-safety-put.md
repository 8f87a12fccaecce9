# A loop opened a damper after a `safety` put had stopped its fan

An independent test on real processes found it. The step was waiting for a sleepy damper, and had no line for the fan, which was unchanged at the turn.

The cause, fix and cost are those of [the same fault with a hold](loop-opens-damper-with-fan-off.md). The step now claims the fan, so the put comes after it or makes it give way.
Its next round then has the fan's command to send, and is judged like any transaction that began before a `safety` command.

`UnchangedOutputTest#aStepNeverOpensTheDamperAloneAfterACommitThatStoppedTheFan` shows it for every priority.
