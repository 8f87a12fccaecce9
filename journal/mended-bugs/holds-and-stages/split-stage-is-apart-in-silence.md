# A superseded line hid a late command

`split-stage-is-apart-in-silence` was found by `soak --plant`, seed 95000063. A later stage had a hold of 3 s on a pump, a `put` to the same pump, and a `put` to a fan.
The fan was dead, so it got its command 10 s after the hold had ended. No alarm `apart` said so.

The first guess was that splitting the stage lost its timing. It did not: the fan's lateness was logged.
But a newer command had superseded the pump's `put`. `TimedParts` compared nothing with a holder that the commit lists as superseded or dropped, taking its hold for one that never ran.
Those lists name devices. So any other line for that device, in any stage, silenced the alarm.

| option | result |
|---|---|
| Log which lines were given up | Exact, but new state in every report between shards, in snapshots and in backups. |
| **Compare anyway, and say only what is known** | Chosen. Whether the hold had ended or never ran, a late command did not stand with it, and the text names both. |

A dropped hold may have run at any time, so there the alarm says "may". In the first stage the drop can only be the hold's own part, and the alarm `dropped` is enough.
The price: a late command beside a hold that was itself superseded now raises `apart` too.

Two tests of `TimedPartsTest` fail without the fix, for a superseded line and for a dropped earlier stage, each in one building and in two. With only this fix added to its commit, the seed passes.
