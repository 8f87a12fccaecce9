# A loop opened a damper after a hold had stopped its fan

An independent test on real processes found it. A loop commanded a fan and a sleepy damper. A person held the fan at 0 while the damper was being asked, and the step committed 2 to 4 s later.

## The cause

`ControlLoop` left out each command that its output had at the turn. The transaction never knew of the fan, so it had no claim on it, and no guard saw it. The loop had a guard of its own for holds, which ran once, at the turn.

## The fix

A step has the last command of every output. `StandingCommands` decides at each binding which of them stand. Those are claimed and pass the guards like any other, and lose only their part: no number, no vote and no op.
The shard's knowledge of the device replaces the vote, at binding and again before the decision. The loop's own filter and guard are gone.

| option | why not |
|---|---|
| Send every command | It wakes every actuator of a loop whenever one output or an integral moves. |
| Look again in `stillWants` | It is a second copy of each guard, and misses what other transactions have claimed. |
| Carry unchanged commands beside the lines | A step whose output changed between two rounds could only abort, and lose a period. As a line it is simply sent. |
| Log an op with no part | Every reader of the history takes an op for a part that a device applies. |

These were judged by reading. Two standing commands are sent all the same: one that has to supersede another value waiting after `then`, and one to an overridden BACnet controller, whose gateway alone knows who outranks whom.

## The cost

A loop stops whole while any of its outputs is unfit, as a rule does. A command to an unchanged output waits for a step under way, or makes it give way. No format changes.
An unchanged output takes no lock, with or without a wake-up receiver.

`UnchangedOutputTest` crosses puts, holds and stages of each priority with a waiting step: 29 of its 31 cases failed before, and the other two guard the battery.
`SeededSharedOutputsTest` draws a loop among stages, holds, an interlock, a setpoint and faults. Its first 16 seeds all failed before.
