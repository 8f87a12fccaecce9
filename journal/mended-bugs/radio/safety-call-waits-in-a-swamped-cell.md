# A `safety` call waited for seconds while badges swamped its cell

**How it showed.** Thirty doors made 90 events a second. Nurse calls at `safety` waited 3.0 s at the median and up to 5.0 s. A lockdown of 30 exits took up to 19.5 s.

**Cause.** The channel's queue gives every sender one place. In a trace the readers sent 110 frames a second and the gateway 16. It could not say "logged" fast enough, so each reader repeated itself, and always had a frame in the queue. Each hop of every frame then waited 60 ms. The gateway's own priorities ordered only its sixteen frames.

**Options.**

| option | verdict |
|---|---|
| A device backs off by how long its own frames wait | Not built. The queue would settle at whatever wait counts as long, the calm peak's tail meets such waits too, and a radio that backs off has no queue to feel. |
| A longer `spacing` in the brief, which firmware of 0.4.1 obeys | Not built. It does not space repeats, and at two briefs a frame thirty readers need seconds. |
| **A new item of three bytes, `spacing`** | Chosen. It rides on the next frame for each reporter, and lapses by itself. |

`ReportRation` adds up the airtime of reports from devices that no `safety` rule names. Above 35% of the channel it works out the spacing at which the recent reporters together take 20%. So it needs no controller, and ends when the reporters are few. Neither share was tuned. A spaced device makes no offers, since the shard released most of them anyway. Its samples wait in flash, where a full backlog raises `overflow` as before. A withdrawal never waits.

| one seed each | before | after |
|---|---|---|
| Queue for a hop, median | 60 ms | 13 ms |
| Calls at 90 events a second: median, slowest | 2,986, 5,020 ms | 225, 581 ms |
| At 40 | 598, 956 ms | 300, 993 ms |
| At 300 | 1,475, 4,352 ms | 221, 1,456 ms |
| The lockdown, at 90 | 19.5 s | 1.8 s |
| Badges' attempts that aborted, at 90 | 52 | 0 |

Over six seeds at 90 events a second, the calls' p99 is 680 ms, and 797 ms beside lockdowns. Twelve lockdowns took 1.4 s at the median, and two took over 2 s: 2.05 and 2.35 s.

The calm peak never reaches the ration. Eight runs of six cells have a p99 of 248 ms against 250, and cost 0.9% more charge, with the round's other changes. With the radio's alone they had 241 ms, and 1.3% less.

**Cost.** A far cell with hidden pairs reaches the ration after an outage, and a spaced button's backlog then drains more slowly. In 12 such runs, 17 of its 159 later events expired and were recorded as `missed`, against none. But a lock overran its bound in one run, against seven. Capping the spacing at a second changed neither.

**What is left.** Firmware of 0.4.1 is not spaced. Nor is a device that a `safety` rule names, whatever it reports. At 300 events a second a part still showed `applied` late.

**Tests.** `SwampedCellTest` and `SpacingTest`. Rough bursts of rooms reach the ration too.
