# The proxy writes only over values that it can account for

**Problem.** A restart, a lost write and a person's stop can leave the same registers. 0.4.1 chose among them by 20 s, five guessed units and 2%, and six known issues came of that.
Now each case is noted on disk, declared, measured, or left alone with an alarm.

## What a site must declare

The first design demanded `in_doubt` where a `safety` rule starts an output, a `tolerance` on every number, 32-bit uptimes, and leave for function 6. That would have refused most sites of 0.4.1, this project's own cases among them.

| doubt | default | why it is not a demand |
|---|---|---|
| [A start may have been sent](../../mended-bugs/wired-equipment/unsaved-write-restarts-a-stopped-fan.md) | `wait` | A person's stop beats a `safety` start everywhere else in Rouse. The wait has an alarm, and `check` warns where a `safety` rule is concerned. |
| [A register after a restart](../../mended-bugs/matches-and-time/panel-change-after-a-restart-is-overwritten.md) | It restarts at 0 | A wrong default gives an alarm, and a `safety` stop still works. |
| [An uptime falls](../../mended-bugs/wired-equipment/unread-wrap-restarts-a-stopped-fan.md) | Its speed is measured | A register is 16 bits by default. |
| [A reading is near its command](../../mended-bugs/wired-equipment/ignored-write-passes-for-rounding.md) | It must have moved | An exact default would [lock out every drive that rounds](../../mended-bugs/wired-equipment/small-rounding-locks-equipment-out.md). |
| [A mix of words](../../mended-bugs/wired-equipment/modbus-repeats-and-halves.md) | It stays in range | `check` cannot know that a drive lacks function 16. |
| [An unknown column](../../mended-bugs/wired-equipment/modbus-column-passes-as-a-label.md) | None | No reading of it is safe, so this one is a demand. |

## What the simulation found

`soak --wired` now draws `in_doubt` and `restart_value`. In 30% of its rooms it kills the gateway as a start arrives, and a person stops the output. These draws have their own dice, so each seed keeps its room, its requests and its other faults.
The new check `started-once` forbids the repeat. `no-false-override` allows an override after a death only where an output that waits was stopped and owed a start.

All directed tests passed when the first 2,000 seeds were played, and 7 of those failed for a new reason:

| seeds | what was wrong |
|---|---|
| 304 | A line that the end of a hold uncovered outran the disk, and so its note. |
| 809, 1616, 1831, and later 2287 | A release, or a put that a later one repeated, was shown `applied` while its start was in doubt. After a restart a part is known only by its tuples. |
| 1383 | An unknown register that already showed its command was not taken note of, so a person's later value was written over. |

The last two were in 0.4.1 as well, by their code. A later sweep found two more. At 84002616 the initial value of a write-only point was repeated. At 84003492 a hold in doubt ran out after a second restart, and was shown `applied`.
The judge also took a rule's dropped part for one that never ended, and now asks for its timeline.

Three tests of a death at every moment, in `CommittedWritesTest` and `WiredFanTest`, and two of leases in `WiredEditTest`, now declare `write` and assert what they did. New ones have the same moments under `wait`.

The tables were saved in 88 other ways. None was misread. An extra column `Remarks` was refused, and is now a label like `Notes`.

## The alarm `fault` at a gateway's restart

It closed and opened again, because a refusal was kept only in memory. The restarted gateway called the equipment fit until it had tried the write. The refusal is now in the gateway's file. A gateway without its files still learns it anew.
`ModbusLimitsTest.theFaultOfARefusedWriteStaysOneAlarmThroughARestartOfTheGateway` fails without that.
