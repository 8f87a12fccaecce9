# A judge for wired equipment

Modbus had 43 bugs, and no generator drew a drive. The only fake drive sat above the protocol, so it could not close a connection or answer for another unit.

## Where the drive plugs in

| option | why not, or why |
|---|---|
| Behind the neutral port | It would test the reconciler alone. Most of the known bugs were in functions, units, connections and the shared line. |
| Real sockets | A seed would take its 70 s of real time, and would not repeat. |
| **Whole frames on the virtual clock** | All of the gateway but its socket runs. The drive has a codec of its own, so the two check each other. |

It is a mode of its own, `rouse soak --wired`, so the other seeds keep their meaning. A seed costs 0.1 to 0.2 s of processor time, and most have one coordinator for that reason.

## What is judged

The judge cannot see how many commits a gateway has carried out, or exactly when a hold ended. So it replays the priority array for every count and every end that the time bounds allow, and
accepts any of those values. The bounds narrow as parts are shown applied, and after 11 s with no fault only one value is left. Reading the gateway's own state would be exact, but would share its mistakes.

## Wrong guesses

Each of these was a failing seed in which the product kept its promises, and the judge or the generator changed.

| the first judge said | why that was wrong |
|---|---|
| A `release` that moves nothing must find the output in place. | It needs no reading, so it cannot know of a restart a moment before. It is excused only if a person or a restart has moved that output. |
| A person's change is never written over once it has been read. | Before a write has been read back, it looks like a drive that is slow to follow. Before the first join, `initial` is written by design. |
| A hold ends whatever the disk does. | A gateway cannot start, rejoin or report an override on a hung disk. |
| A drive that answers in 1.2 s serves any load. | A part takes it 5 s, so it is now sent one every 12 s. |
| An ignored write of 20.3 at 20.0 is a fault. | Nobody can tell that from rounding. The initial value is now 25, so the seeds do not try this case. |
| "Has not voted" always blames a device. | A transaction that waited for a hold until its deadline says that too. |
| A radio hold is never early, and health is `ok` within 11 s. | A shared start is known to 400 ms, and `unreachable` may lag its cell by 20 s. |

## What it found

On the first reconciler, 19 of 700 seeds failed, some by the judge's fault. The real ones: a sound unit that never joined beside two dead ones, a hold that never stood and showed `applied`, and one busy answer taken for a fault.
Later, 3 of 20,000 were real: two of a `release` shown applied before the hold's end was written, and one of a drive that was found too late among dead units. [The reconciler](../wired-equipment/wired-reconciler.md) has the mends.

## How much it sees

Eight of the planted Modbus bugs were run against CI's 300 seeds alone, and five were caught. These were not, and rest on their own tests: `fights-after-restart`, `dead-unit-takes-the-line` and `restart-shows-as-override`. The judge looks once a second, excuses a restart in a gateway's outage, and does not time the line.
So every fifth seed now ends with `PlantDrills`, which catch the three, for example at the seeds 85, 95 and 70.

## The sweep

At `db5568e3`, `./rouse soak --wired --seeds 20000` drew 47,514 faults and 192,678 commits, and every promise held. These are the seeds that the fixes were made on, so new ones may find more.

After 0.4.0, 5,000 seeds of each kind were run from 84000001. All of `--mqtt` passed. Three of `--wired` failed a first bound of the drills, which forgot that two dead units get a quarter of the line. These failed too:

| seed | what its story shows |
|---|---|
| `--bacnet` 84001510, 84002097 | [An emptied slot](../../mended-bugs/holds-and-stages/emptied-slot-refuses-a-safety-stop.md), since mended. |
| `--wired` 84002272 | A drive restarted while its gateway was down, and a person then set it before the gateway had read the restart. The value was written over. |
| `--bacnet` 84000482 | A hold ended 2.6 s after two overlapping hangs of the disk, on which the gateway had started. The judge counts only the first against the start. |
| `--bacnet` 84002115 | Somebody wrote to a slot 2 ms after the gateway, before its read-back. The value passed for the controller's version of the hold, and was erased with it. |

`--wired` 7202081 fails because brief holds with a shared start end in an outage of all coordinators, which the judge does not model.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Wired equipment

```sh
./rouse soak --wired --seeds 20000            # prints each failing seed
./rouse soak --wired --from 38 --out /tmp/38  # writes that seed's site, and story.txt with all that happened
```

A seed draws one cell with a radio damper, a smoke detector and up to six Modbus drives behind one or two bridges. Clients and two `safety` rules then put, hold and
release for 30 s, and an operator hands back any drive that stays overridden. The real coordinators and gateway run, down to the bytes of Modbus TCP.
With `--bacnet` it draws up to three BACnet controllers instead. They may be routed or found through a BBMD, lack services, segment their answers, repeat them late, and lose their slots with their power. Operators and fire panels take higher slots.

| part | what a seed may give it |
|---|---|
| A drive | Any type, scale, offset and order. It rounds, clears a register, has feedback, takes only some functions or short reads, is busy, answers with exception 05, or takes 1.2 s. |
| A bridge | One to four connections, which it may close after each answer. Dead units, for which it gives exception 0A, 0B or nothing. |
| Faults of a drive | Late, lost or crossed answers; refused or ignored writes; a power cut; a person at its panel; local control. |
| Other faults | A gateway or coordinator is killed, paused or cut off. The gateway's disk hangs or is lost. A bridge drops its connections. |

The judge works from the commits alone, and shares no code with the gateway. A device is *calm* once nothing has ailed it for the action bound. A dead neighbour is no excuse.

| check | holds |
|---|---|
| `only-committed` | Each write carries a value that the priority array could have had at its top when it was sent. |
| `applied-means-taken` | An output has stood at its command before its part shows `applied`. |
| `settles`, `every-part-ends` | A calm output stands where it is commanded. A timed hold ends on time, even while the disk hangs. |
| `override-is-left-alone`, `hand-back` | Once the gateway has read a person's change, it does not write there until it is handed back, and then it does. |
| `no-false-override`, `sound-is-served` | An override has a cause. A calm device shows `ok`, and no transaction finds it unreachable. |
| `written-once` | A value that stands is not written again and again. |
| `own-readings`, `shown-as-it-stands` | What people are shown is that unit's own, and is where its outputs stand. |

`WiredSoakTest` plays 300 seeds in CI, and `PlantJudgeTest` gives the judge legal and illegal histories. The seeds make no site edits, and use no `then` and no hold of over 8 s but for those with no time.
The drive is in the package `org.rouse.simulation.equipment`, and the generator and judge are in `org.rouse.simulation.wired`.
