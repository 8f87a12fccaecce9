# An output has one future

## The problem

A trial of 0.5.0 on real processes found eleven wrong actions round `if able`. A fan started during smoke, a restarted drive was written 80
before its stop, and a pump started before its valve. A left-out command has committed, but it was stored like a stage that has not. So the
judge, joins and leases each guessed which owed commands count, and each guess had a gap.

## What was chosen

`CommittedOutputs` gives the one answer: what the output would show had its device never been absent. Three rules rest on it.

1. A left-out command counts from its commit (`PlayedHolds`, `HeldOutputs`, `LatchClause`).
2. An output moves once, to its committed value (`CatchUp`, `CatchUpClause`, `ReturningDevices`).
3. That move keeps the order of `then` (`EarlierStages`, `ReturnOrder`).

`StageClause.goesFirst` is gone, with its 25 s. So are the two tests of `ReleasedHolds` for joins and leases, which had their own idea of
interlocks. Its change of a snapshot stays only to replay entries of cluster version 6.

## Options

They were weighed by reading the code, unless a result is given.

| Question | Option | Why, or why not |
|---|---|---|
| How is a catch-up sent? | One part for all | A part has one priority and one origin, and a device drives each op in turn. |
| | Whole parts, in a better order | Two parts can each have to go first on one point. `CatchUpTest` has such a pair. |
| | **Op by op, with a part's next steps together** | A lone part still takes one follow-up. |
| What does a blank device get? | A snapshot with the owed commands in it, as in 0.5.0 | That passes the judge and the order of stages, and each command then came twice. |
| | **Deliveries first, with its request to join as its vote** | Joins under interlocks had that vote already. It needs no new entry, so it works during an upgrade. |
| | The same for wired equipment | Needless: a snapshot moves nothing there without a lease. |
| When is a catch-up stopped? | Play the interlocks a second time | That was the side path. It also misses a refusal, which would keep a device blank for ever. |
| | **Try the delivery, and look at what hinders it** | Until that is known the device waits, which is the safe side. |
| Where are a commit's earlier outputs? | On each later part | Two stages of 1,000 lines would store a million names. |
| | Found from the parts that remain | A newer command to the valve takes the valve's part away, and the pump must still wait. |
| | **One list for each commit** | It is made only when something is left out, or may be in another building. |
| How is a device asked again? | Wait for its gateway's next word of silence | That comes after one try, which mostly fails on a bad path, or after a pause of 90 s. |
| | **A `safety` probe, and the time that a search takes anyway** | 4 s, or four wake periods more without a wake-up receiver. |
| An earlier stage's building does not answer | Count its device as absent after a time | A failover or a short cut would then undo the order, and no time is the right one. |
| | Wait, always | A site whose line is down could not catch up, though the far valve had opened days before. |
| | **Wait, but log beforehand what stands** | The other building is asked each 5 s while the later device is absent. Only a stage that may still be owed makes it wait. |
| A stale welcome | Make a new join once the device has caught up | If the request was a late frame, a joined device would have a part that it never locked. |
| | **Void the welcome first, by an incarnation that nobody can accept** | The device is then blank by the log, whatever was in flight. |

## Wrong guesses

- "Withhold a lost command unless it has the committed value" was not enough. While a delivery waits for the gateway's disk, the gateway
  still wants the old value, and told it with no value at all. The virtual disk takes 3 ms and hid that; the first run on real processes
  wrote 80 and then 0. The gateway now keeps telling the value, and the shard withholds one that is not told.
- Withholding for any pending part would have dropped ordinary parts that a later one overtakes. `PendingPart.catches_up` marks the few that count.
- A delivered `safety` put ended every lower hold, even a newer one that had named its latch. It now ends those that its commit marked.
  Seed 354 of `soak --plant` then failed a check that demanded the old behaviour.
- A stage is left out in its turn, but keeps its commit's place in the device's list. So left-out parts go by their time, and a restore keeps that.
- The first design let only the step that moves wait for earlier stages. A put beneath a hold would then go early, and lose its order. The whole output waits.
- The release of a hold that a reset `safety` put has ended is no left-out op, but an interlock can stop it too. At first that kept a blank device from joining for good.
- A `safety` read that waited for a blank device's vote kept the bag, so the lesser delivery never bound, and the device never joined.
  The independent model found that. Such a branch now waits without claims.
- At first the request to join was the vote for any lasting command. Only `safety` needs that; the rest wait for a real vote.
- An ordinary later stage has the same race, if the earlier device returns just before its turn. It now waits too, within its building.

## Costs

- A later stage's device waits up to 4 s longer at its return while an earlier one is still absent, or 24 s for one that wakes each 5 s.
- While the earlier stage may still be owed, it waits for as long as that building cannot be asked, or an interlock stops that move.
- A blank radio device that is owed anything does not join while it is out of service, so its sensors are not heard either.
- A command that would move an output elsewhere waits for as long as an interlock stops the catch-up.

## Narrowed promises

| 0.5.0 promised of a left-out command | Now | Why |
|---|---|---|
| "No hold keeps it back." | A left-out hold waits for the end of a newer one of its priority that passed it. | A newer hold may take over an output whose catch-up an interlock stops. A device puts each new hold on top, so the older would then win. |
| It is delivered "after its earlier stages". | Not if two commits want opposite orders. One gives way, with the alarm `out-of-order`. | An output moves once, so no order serves both, and each would wait for ever. |
| | Not if a higher command makes the move alone. | That command would otherwise wait for a lower commit's stages. |
| | A blank device takes its own stages in one snapshot. | It can apply nothing before it joins. The snapshots of 0.5.0 could do so too, but the promise did not say it. |

## What is left

- A radio device that kept its flash drives its stored value as it boots. No message can reach it sooner.
- Of two left-out holds of one priority the older shows for a moment, since a device puts each new hold on top. A hold that says
  "beneath that one" needs new firmware.
- For the same reason a hold that a newer one has passed stays owed. When the newer is released, the output shows what lies beneath
  both until the delivery, a fraction of a second later.
- A welcome's timed holds are up to a second old, and older if the radio delays it. Other welcomes are kept until the shard outdates
  them: when every welcome lapsed after a second, many far actuators of `SentValueTest` no longer voted once.
- A blank device takes two stages of one commit in one snapshot.
