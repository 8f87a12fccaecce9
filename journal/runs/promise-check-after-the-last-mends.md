# The promise check after the last mends of 0.5.0

These ran side by side on [the machine of the peak's runs](the-peak-under-faults.md), each on cores of its own, with new seeds. The build was of `16fe9fcf8`, with the classes that had changed since compiled into it.
Two runs of `16fe9fcf8` itself, 83001 and 83002, were stopped after a minute, unjudged, because two more mends had come.

| code | run | seed | cores | result |
|---|---|---|---|---|
| `8f7567472` | `--long` | 83011 | 8 | **64 of 65**: `trends-are-whole`. `keeps-serving` and `rules-resume` passed. |
| `8f7567472` | `--coordinators 5 --every-fault` | 83012 | 8 | 65 of 65 |
| `8f7567472` | `--drills dead-detector waste` | 83013 | 8 | **68 of 69**: `highest-hold-wins`, which is [mended](../mended-bugs/holds-and-stages/boot-shows-a-masked-hold.md). The drills' own promises held. |
| `8f7567472` | [The nine scripts of bad days](bad-days-scripts.md) | | 8 | All passed. |
| `8f7567472` | `benchmarks/overload coordinators --cells 100`, and `radio --cells 2 --carries 165` | 82011 | 8 | `safety` p99 of **2.0 s**, and 0.5 s. No check failed. |
| `c1827623b` | `--peak --blackouts` | 83021 | 24 | **59 of 65**, below. |
| `c1827623b` | `--seconds 15 --cells 4 --firings 6 --clients 12 --lasting` | 83031 | 16 | 65 of 65 |
| `c1827623b` | `soak --plant --seeds 150` | from 830000001 | 8 | Every promise held. |

The first three were not repeated after the mend of the holds.

## The peak

It committed 1,825 firings a second. `rejoins-in-time` failed at 6.7 to 14.1 s, and `keeps-serving` while nodes were restarted in turn, with 78% of the presses in time.

**Its wing was spoiled by the way it was built.** One class was not compiled again after a method that it calls had changed, so the wing's three lone devices died of `NoSuchMethodError` at each start.
That accounts for `left-out-is-told`, `left-out-is-delivered`, `wing-is-exercised`, and the three of `recovers`' 23 violations that were printed. Seed 83031 had that class compiled.

## A command at the end of a gap

In `--long`, a fan came back after 77 s without power, and worked off a backlog. Its first command was decided 0.26 s after the boot, and stood for 50 ms. The trend's gap ends with the next tenth of a second, and that command is not in it. The log has it.

It is [mended](../mended-bugs/alarms-and-records/trend-gap-hides-a-command.md). The run was not repeated.
