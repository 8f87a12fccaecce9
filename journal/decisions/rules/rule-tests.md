# Tests of a site's rules

**Problem.** A controls engineer could not test a sequence. `rouse sim` checks Rouse's promises and not a site's intent, needs six files, and took
346 s for five days of a schedule with 22 commits.

**Design.** `rouse test` runs real shards, each alone in its group. A device is the firmware's own `Voter`, `Sampler` and `HoldTimers` over a `Memory`,
and speaks the gateway's items directly. So no rule, hold or expiry is worked out twice. The leader's tick is a `Loop.poll`, which `SkippingClock` puts off: it runs before each real
timer, at each minute that some rule's line can tell from the one before, and otherwise after an eighth of the time since the last news, up to an hour.

## Options

| option | result |
|---|---|
| A plain interpreter of the rules | Not built. It would be a second engine, without doubts, pacing, follow-ups or interlocks, which are what people get wrong. |
| The simulation with perfect links | The 346 s above. |
| Devices that agree to everything, as in the warm-up | Not built. They have no priority array, so no hold or override could be tested. |
| The tick at its own pace | Not built. A week is 12 million ticks at 50 ms, and 60,000 at the resting pace of 10 s. The chosen clock needs 168 for an idle week, and about 80 after each piece of news. |
| Run every building for each test | Only those that a test names run, with those that rules tie to them. |

## Measured

Single runs of the whole command, on four cores of a machine with a load average near 50, so they are rough.

| test | time |
|---|---|
| `night-schedule`, one minute | 1.44 s, nearly all of it the JVM's start and loading |
| `night-schedule`, a week with a change to summer time | 1.53 s |
| A hold of seven days | 2.2 s |
| The generated campus of 40,000 devices, one building's labs | 13.8 s, with loading the site and compiling its plans |
| The same, all buildings for a week | stopped at 25 s |
| A week in which a `safety` rule is blocked by a dead or overridden device | stopped at 25 s |

A blocked rule made 719 attempts an hour behind a dead fan and 2,416 behind an overridden one. Their profile is flat, and mostly the engine's own work.
Skipping them would need proof that the next attempt must end like the last, which only the engine could give.

## What went wrong

- A cell that two buildings share got no epoch in the building that is not its keeper, so its devices never joined. A test now refuses to start unless every device has.
- An `expect` straight after a `given` would pass on the state that the rules are about to leave. So the rules settle first.

**Checked by** `TestAgreesWithSimTest`, which plays random readings, events and overrides on each hospital example in the simulation, and turns the record into a test
that expects every output and exactly its firings. `-Dseeds=N` plays more. It has no dead devices, since when those are missed depends on the radio.

## Tests that passed wrongly

An outside tester wrote 27 tests, nearly all meant to fail, and found three kinds that passed. Each is mended.

- `expect none BAG (…) for` missed a tuple that another rule took at once, since it only read the bag. It now watches the commits too.
- `expect refusal by` after a command that committed was met by a rule that the same interlock was refusing meanwhile.
- `expect no alarm blocked DEVICE` could never fail, since that alarm is about a rule.
