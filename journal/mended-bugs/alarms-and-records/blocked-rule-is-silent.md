# A rule that cannot commit tells nobody

**Found by** an independent test of 0.4.1: blocked-rule-is-silent. A forgotten hold on one damper left a lab unpurged, with no alarm.

**Cause.** Only `safety` rules, and held rules with an `alarm` line, raised `blocked`.

**Fix.** Every rule and loop has a `Blockage`. After 30 s without a commit the status lists it, and above `comfort` it raises `blocked`.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| One alarm for each rule? | One for each cause and route. | A dead cell would page once for each of hundreds of rules. |
| What is a cause? | The bag that the last attempt blames. For a cell that is out of reach or short of time, the cell. | Its reason too. Attempts at one dead device end with `unreachable` and `budget` in turn. |
| Attempts that blame two places in turn? | The cause changes once the old one has not been met for 30 s. | Following each attempt, which would close and open an alarm every few seconds. |
| Does it wait to be acknowledged? | It clears by itself, and is `high`. | A token that was out for a minute would leave work for a person. |
| Its subject? | The first rule that was stopped. | The cause. Programs and `alarms.csv` know `blocked` by a rule. |

It is a condition, so it needs no new logged field. A new leader, or a rule's new text, keeps the alarm until it has tried. A `safety` rule keeps its own alarm after a second, and now raises
another when its cause changes. A rule that a latch stops has only the alarm `latched`.

**Wrong guess.** A pause seemed to keep the leader's memory of the cause. It starts a new leader, which closed the hold's alarm and opened one for the pause. Now only an attempt can replace a cause.

**Tests.** `BlockedRuleTest`: six causes, loops, shared alarms, failovers, edits and pauses.
