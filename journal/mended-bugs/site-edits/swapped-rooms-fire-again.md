# Rooms that swapped names fired their rules again

**Found by** reading, and shown on real processes by an independent test of the operator's tools.

**Showed.** Two rooms swap names. Each has a store bag, and a rule that has fired for a lasting match. Both rules fired again. So did a rule with its room's name in a tuple, when the room got any new name.

**Cause.** A store bag goes with its room only if the old name goes and the new one is free. So the bags stay with their names, and each rule joins its sensor to another bag than before.

**Two runs that cannot be told apart.** In one, two rooms swap names, and nothing should fire. In the other, two mixed-up hardware ids are put right, and each room's rule should fire for the sensor that is really there. The edits are the same bytes.

| Option | Result |
|---|---|
| Swap the bags too | It passed the case. In the second run it would swap the rooms' setpoints and queues. |
| Keep the match, and record `may_have_missed` | In the second run a room's bag keeps the other room's value until its reading changes. Not built. |
| Ask the author | **Chosen.** |

**Fix.** `RuleSuccessors.restarted` finds the rules on renamed devices that have no heir, though a new rule does the same to the same hardware. The catalog asks their shards, and refuses the edit if one has fired for a match that stands.
The message names both ways on: a third name, which keeps the matches and the bags, or `--fire-again`.

**Limits.** A rule that fires between that question and the edit's entry is not noticed, as with the other harms. A catalog that 0.4.1 still leads does not refuse.

**Tests.** `SwappedRoomsTest`. The case swapped-rooms-fire-again demanded that `apply` succeed, which the fix rightly stops. It now demands the refusal, no firing after it, and both firings after `--fire-again`.
