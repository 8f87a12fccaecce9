# A rule with `then` falls behind its events

**Found by.** [The independent check](../decisions/testing/independent-check.md), with a round trip of 100 ms between coordinators.

**Shows.** In simulation, a rule gets three events a second for 20 s, and commands a device in each of two buildings. With one stage it keeps up. With two it falls behind.
Two stages in one building keep up at that rate.

**Cause.** Each firing waits for all stages of the one before, and only then binds, votes and prepares in the other building. Keeping up takes a firing every 333 ms.

| ms from one firing to the next | | kept |
|---|---|---|
| 876 | As it was | |
| 576 | The lamp keeps its vote ([held-stages.md](../decisions/holds-and-stages/held-stages.md)), and the home does not wait to hear from a shard that has nothing in the stages above | Yes |
| 475 | The home also passes an acknowledgement on before its log has it, and the next firing waits at the other shard instead of asking again | No: [stages-linger.patch](../decisions/holds-and-stages/stages-linger.patch) |

The last row passes `StagedRuleRateTest`, which allows 10 s of delay, but would fall behind all the same in a longer run. And a leader would tell another shard what its successor could not rebuild.

**What is left** is one log write and a hop for the decision, a round trip to bind, and a hop, a log write and a hop to prepare. No tuning removes those. The next firing would have to be prepared while
the last one's stage is held, and the home would have to decide it only once that stage is logged. On paper that takes 325 ms. It was not built: a device would have several held parts, and releasing one
would undo all behind it.

**Passed over.** Letting firings overlap freely. With `put valve ?v; then; put pump ?v` and the events 1 and 0, the pump would start after the valve has shut.

**Still open.** `StagedRuleRateTest` has the expected failure.
