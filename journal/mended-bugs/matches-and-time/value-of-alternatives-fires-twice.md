# A rule with alternatives committed twice with one value

**Found by.** Seed 1194 of `rouse soak`, under `once-a-match`. The check was right, and is unchanged.

A rule with `rd any` had fired with 0, and was resting. One sensor went to 2. The other still showed 0, but a fault at another of its points made it unfit now and then.
A changed value made a match due for good, so when the rest was over and that sensor was fit, the rule fired with 0 again.
The same happened with no fault, if the sensor that kept the value up was jammed. `AlternativeValuesTest` has both.

| option | result |
|---|---|
| Keep the commit in force while any device, fit or not, shows its values | The first plan, not built. It leaves the jammed sensor. |
| Also take the change back when late steps show that the value never left | Not built. It needs the time of the change in the log, and fails if the jam outlasts the rest. |
| Ask the other alternatives, and fire with `may_be_repeat` | Not built. It spends batteries to repeat a command that has been given. |
| A value that comes from alternatives, directly or by a join, is compared only with the last commit's | **Chosen.** Nothing new is logged. The price: such a value that really leaves, and comes back before the rule has fired with another, no longer fires it. A value of any other line still does. |

A match that ends while a new value is due is still recorded as `missed`. One that ends after the old value is back used to be, falsely.

## Two seeds beside it, where the check was wrong

| seed | what really happened | what the check lacked |
|---|---|---|
| 1290, `no-false-miss` | A sensor with a deadband took 6, 2, no value and 4 behind an unanswered offer, and sent them. It was wiped before it could publish them. The shard logged them, and rightly recorded a miss. | For a deadband it knew only published readings. It now applies the deadband itself to the samples behind a lock that never ended. |
| 1483, `honest-doubt` | Before time 0, a commit took the tuple that a rule needed, 360 ms before the rule's sensor first joined. That had fitted since its boot, so "may have missed" was true. | It passed over every stretch that ended before time 0, and did not know that a device is unheard until it joins. It now takes such a stretch if a commit is part of it, for 45 s. |

`TrueMissesTest` plays both, and failed under the old checks. `FaintMatchesTest` has the nearest false records, which still fail.

## A value that really left

That price was a bug too. A value that left every alternative for 10 s, and returned, did not fire the resting rule, as it would on a plain line.

**Fix.** [The timeline](../../decisions/rules/match-timeline.md) has the steps that the options above lacked. When they show that the last commit's values left and came back, the alternatives are asked.
The match is due again once all have been heard, and none can have shown those values meanwhile. An unfit, blind or unheard alternative may have, so the last commit then stands.

**Cost.** A probe for each alternative, each time that a value comes back unfired. Nothing new is logged.

**Tests.** `AlternativeValuesTest`, under one leader and across a change.
