# Rules on `health` fired after a restore

**Found by.** A tester of the operators' procedures.

**Showed.** A pump was healthy throughout. After a restore into empty coordinators, `resume` fired a rule on `none health (pump, "ok")`, and a rule that had fired on its being ok fired again (P25, P70).

**Cause.** A backup kept which rules had fired, and not the bag `health`. So the bag was empty at `resume`, until the devices had joined.
A paused shard also went on judging devices whose signs of life it did not take in. Ten seconds without a gateway, or a long pause, left them unreachable or silent at `resume`, with the same effect.

**Fix.** A backup has each building's `health`, and a restore gives it to the devices of which the shard knows nothing newer. A paused shard judges no device by its silence.
Nor is one that must join again called unreachable for the quiet of the pause: it is sought at once, and is silent if it does not answer.

**Cost.** During a pause `health` stays as it was; `compare` and the cells' alarms show what is wrong. A device that died meanwhile shows so only once it has been sought after `resume`.

An older backup has no health to give, and has [a fix of its own](older-backup-lacks-health.md).

**Tests.** `RestoredDevicesTest`.
