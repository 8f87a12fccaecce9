# A loop ran on the last aggregate of a building that was down

An independent test of the core found it on real processes. A PI loop read the outdoor temperature through an aggregate of another building, as `rouse check` advises.
That building's coordinator was killed, or the building was paused, and the sensor failed. Half a minute later the loop was still opening its valve further each second.

## The cause

A loop runs on its building's copy of the other's bag. A rule's firing locks the bag itself, and so waits for its building, but a step does not. Only the owner takes a failed sensor out of an aggregate,
and a building that is down or paused does nothing. `ControlLoop.isUnheard` knew only of its own building's devices.

## The fix

A follower already asks for its feed four times a second. `BagFeeds` notes when each building last answered, and a feed says whether its sender is paused.
A copy is *frozen* during a pause, and after 5 s of silence. It then meets no line of a loop, like an unhealthy device, and the loop's history says why. This holds for settings and store bags too.

A new leader has heard nobody yet. So the first turn that finds a frozen copy waits up to 5 s for it, or a failover could cost a daily loop a day.

| option | why not |
|---|---|
| Lock the other building's bag in each step | Each step would span buildings, and a change of the aggregate would wait for every sleepy actuator. |
| Ask for a watermark at each turn | It adds a round trip to each turn, and says nothing of a pause. |

These were judged by reading.

## The cost

A loop that reads another building stops during that building's outages and pauses, even for a value that has not changed. Messages between leaders gain a field that no log keeps.
A leader of 0.4.0 does not send it, so during an upgrade its pause goes unnoticed.

`LoopAcrossSitesTest` shows the outage and `LoopInputsTest` the pause. The case `loop-runs-on-a-lost-buildings-aggregate` shows both on real processes.
