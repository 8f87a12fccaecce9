# Only a seen reading ends a match

**Problem.** In 0.4.1, "no value yet" passed for false or for the old value, with a patch for each way of going blind. Seven known issues were thought to have this cause.

**Design.** A line is true, false or unknown, and what makes it unknown is a logged fact.

| A line on | is unknown | by this fact |
|---|---|---|
| An aggregate, in any building | From a resumption until its sensors are heard, and while unhealthy devices cost it its quorum | Its bag holds `("unknown after", cause)`. `UnknownAggregates` reads nothing else. |
| A sensor that has lost its memory | Until its first reading, however late | The reading's id has an earlier incarnation than the device. |

An unknown line ends no match that has fired. Another line that is seen false still does. When the value is back and fits, a `safety` rule fires with `may_be_repeat`, and any other gets `may_have_missed`.

## The check

`ConstantMatchTest` has 24 rules on one reading that rises and stays: near and far, direct, with an alternative and through an aggregate, with and without a timer, at `normal` and `safety`.
One of ten upsets comes at one of eight moments. Each rule must commit, mark every further commit, and record no sure miss.

It found a bug that was on no list. With the restore mended, 8 of the first 72 cases still failed, all with a sensor that was out of reach for 3 to 10 s.
The sensor turned unhealthy, its aggregate lost its quorum, and every rule on that fired again, unmarked, when it came back. So a short cut could restart a fan that a person had stopped.

## Options

| Option | Result |
|---|---|
| Keep a fired match while any aggregate lacks a value | `max of … ("ppm", > 700)` has none when nothing fits, which is a seen false. Such a rule would never fire twice. Not built. |
| Have the reader work out why the value is missing, as 0.4.1 did | It needs the sensors' state, which another building lacks. Deleted. |
| The aggregate says so in its bag | **Chosen.** The feed carries it in the same change that takes the value away, and a failover keeps it. No new field. |
| Call a boot's step blind whenever it shows the old tuples | The one-line sketch for seed 86018852. A sensor with a deadband says nothing new after a power cut, so its line would stay blind for good. It also leaves the timer counting from the boot. |
| Date the boot's step by the first reading of a new incarnation | **Chosen.** Until then the line's watermark stands still, so verdicts wait. |

## A wrong guess

At first a `safety` rule let its match end and kept the doubt in memory. A new leader then had to doubt every first firing, also of a rule that had never fired. Its fired mark now stays in the log like any other, and the match is cut when the value returns.

The checks took an aggregate's bag for any store bag, and had to learn that it goes unheard with its sensors.

## What is not structural

`MissRecorder` still has a case for each way in which a date can be wrong. Seed 77330437 of the rooms added one: [a match behind a reading without a date](../../mended-bugs/matches-and-time/match-behind-an-undated-reading.md).
Steps with a span in place of a time would replace those cases. That is a rewrite of the timeline, and was not tried.

An aggregate with a `default` shows that value when its quorum is lost. The site has declared it, so it counts as seen.
