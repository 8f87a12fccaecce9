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
Later, 3 of 20,000 were real: two of a `release` shown applied before the hold's end was written, and one of a drive that was found too late among dead units. [The reconciler](wired-reconciler.md) has the mends.

## How much it sees

Eight of the planted Modbus bugs were run against CI's 300 seeds alone, and five were caught. These were not, and rest on their own tests: `fights-after-restart`, `dead-unit-takes-the-line` and `restart-shows-as-override`. Why they pass was not traced.

## The sweep

At `db5568e3`, `./rouse soak --wired --seeds 20000` drew 47,514 faults and 192,678 commits, and every promise held. These are the seeds that the fixes were made on, so new ones may find more.
