# An oracle that is fed commits and no deliveries

Thousands of seeds of `soak --plant` passed on 0.5.0, and trials on real processes then found 35 bugs in left-out commands, waiting stages and events.
The checks replayed what each device was sent, so any order of delivery passed. The seeds also lacked two points on a device, reads of outputs,
most releases, rival rules, floods and edits of a device.

`org.rouse.verification.oracle` is the new judge, and `rouse soak --owed` plays its seeds. It was written from the manual, the promises and the
record, without reading the shard's changes.

## The model

Each output is a base value, a list of holds and its latches. A left-out command counts at its commit, a stage at its follow-up, and a delivery never.
The model ends lower holds at a `safety` put by itself. A timed hold may or may not show, since its device keeps its time.

| law | what is judged |
|---|---|
| `counts-from-commit` | In the model each read is met, no hold masks a command of a larger commit, and no latch is passed. |
| `moves-once` | A part or snapshot moves an output only to a value that the model has had since. After a minute of calm the two agree. An edit clamps the model. |
| `returns-in-order` | A left-out command moves nothing before the outputs of its earlier stages, unless their devices truly were away after its own had returned. |
| `judged-in-its-turn` | Equal puts beneath holds, waiting holds after a `safety` put, `--leave-out` after its end, and overtaken proofs. |
| `room-for-safety` | A `safety` request that only commands outputs fails only for a fault or other `safety` work. |
| `true-dates` | No truly early or expired event is served. Each discard has an event that was early, or trouble at the rule's devices. |
| `never-reordered` | Rivals serve two devices' events in order, if those are a second apart and the older's rule was not stuck at something else. |
| `hidden-by-rule` | Rivals serve one device's events in order, and an event that all its takers discard leaves its device. |
| `sees-what-it-judges` | The same, for rules with lines in two buildings. |

It allows the manual's three limits: a device resumes its stored value as it boots, the older of two left-out holds of one priority shows for a moment,
and a snapshot may be 2 s old. In a circle of stages it lets only the lower, then the older commit go first.

## Options

| question | option | why not, or why |
|---|---|---|
| Where it runs | As one more check of `rouse verify` | It knows no interlocks, globs, restores or repeated keys, so it would raise false alarms in other seeds. |
| | **Beside those checks, in seeds of its own** | Older seeds play as before. A seed with an edit has only the oracle, as the other checks know only the first site. |
| Which values a move may have | Any since the device's return | A returning output could show a value from before a newer commit. |
| | **Any since the decision that moved it** | It is stricter, and gave no false alarm. |
| Waiting stages | Random stages with random strangers | 24 seeds found nothing on 0.5.0. |
| | **One of five plots, and up to three strangers** | 13 of 40 seeds fail on 0.5.0. |

One false alarm was mended. In seed 81 a wipe had ended a brief hold, and the snapshot moved the pump to the base value that it had before the
left-out put. The put moved nothing, so it had nothing to wait for.

## What it catches in 0.5.0

Today's test bench was built over the product code of 0.5.0. `OwedSoakTest` plays these seeds, in about 35 s of processor time.

| rule | seeds that fail on 0.5.0 |
|---|---|
| A left-out command counts from its commit | 32 (a read), 136 (a stage beneath a left-out hold) |
| An output that is behind moves once | 12, 63 |
| That move keeps the order of `then` | 3, 23 |
| A waiting stage is judged when it runs | 5 (equal put), 15 (`--leave-out`), 26 (proof), 126 (waiting hold) |
| An edit treats a left-out command as delivered | 49 (latch), 109 (value) |
| Room is kept for `safety` | 19 |
| An event keeps its earliest date | 27 (discarded), 117 (served) |
| Overload does not reorder events | 97 |
| An event is hidden rule by rule | 108 (served), 27 (left on its device) |
| A rule runs where it sees what it must judge | 38 (a start), 37 (a hold) |

The other checks, as they now are, also fail 5, 26, 117 and 126, and pass the rest. Only hand-written histories, in `OracleTest` and `EventOracleTest`,
have shown it an expired event and a circle.

## Sweeps of the mended code

The machine was shared and busy, so these are small. They are far from the 2,000 seeds that the change should have.

| seeds | result |
|---|---|
| 1 to 299, when all but those that end in 5 and 6 drew returns, and those drew random stages | No wrong move. 11 and 56 broke other checks. Both bugs are mended. 240 broke `action-bound` as 11 did, and was not cut down. |
| The 60 seeds of events below 300 | 68 and 168 are open bugs. 247 broke `no-match-forgotten` once, passed after other changes had landed, and was not traced. |

Of the first 69 of those seeds, 8 fail on 0.5.0. The four bugs have their tests in `OwedFindsTest`, and three of them came with the mending.

## What it does not see

- Wired equipment, sites, interlocks, restores, renames and `momentary` points are not drawn. Links lose no frames.
- The only edit is a narrower range. The only floods are holds and waiting stages at one device, and not slots, alarms or the heap.
- Clients make all the commands to absent devices, and rules only serve events.
- A move as a device boots or a hold lapses is judged only by where the output ends.
- It looks up each output's past by binary search. The search for a circle and the matching of discards are not linear, and no large record was tried.
