# Timed holds end 1.035 s apart after a session opens on a slow link

**Shows.** `soak --plant --from 413701634` fails `held-together`. A gateway's link was slow, and a commit took 1.020 s to reach its pump. The holds of that stage imply starts 1.035 s apart, where the check allows 1.020 s. No alarm is raised.

**Cause,** from a trace of the gateway.

1. Its session opened anew while the link was slow. A roster replaces the gateway's copy of the leader's clock, so the copy fell back by 984 ms.
2. The leader holds a stage's start back until a session has had a quick round trip, but only for ten batches.
3. So the gateway took the start for 1 ms old, and the pump held for its full time.
4. The hold in the other building began 33 ms before the decision. The check's allowance for a slow link has no room for that.

The promise needs round trips under a second, so it was not broken, and the check demands more than the manual.

| Option | Why it was not taken |
|---|---|
| Let the check judge such a hold only against the stage's start | That widens a time limit. |
| Keep the copy of the clock while the term is the same | It would have dated this start rightly. But a leader that was suspended leaves the copy ahead, and an old copy would then shorten holds. Not tried. |
| Raise `apart` when a start goes to a session whose quickest round trip is over a second | This looks right, since the leader knows that it does not know. Not built. |
