# One start for the timed holds of a stage

## The problem

A rule held a valve open and its pump on, for 10 s each. The pump was jammed for 13 s just after its vote, and then ran its whole 10 s behind the closed valve. Both parts showed `applied`, and every check
passed. Each device counted from when it heard, and nothing in a commit said how old it was.

## What the start is

| option | why not |
|---|---|
| The first device's acknowledgement | The second device would have to wait for it, and a lost acknowledgement would move the start. |
| For a later stage, its first follow-up | A stage's devices are tried one by one, and each building has follow-ups of its own, so they would have to agree on which was first. |
| **The decision; for a later stage, when its home finds the stages before it over** | Chosen. One leader knows it, and logs it. The price is that a hold is shorter than written by its delivery: 25 to 55 ms in `HeldTogetherTest`. |

## How a device learns it

The start passes three links, each of which can hold a message up: home to another shard, shard to gateway, gateway to device. An age that travels one way is too small by the delay, and nobody can tell by how much.

| option, for the radio | why not |
|---|---|
| The commit carries the time left, and is believed | The radio delays some frames by up to 5 s, and a recording can be played at any time. |
| The offer clock of the brief | It only ever lags, by as much as its brief was delayed. That is the unsafe side here. |
| "The start was so long after your lock" | It is right under any later delay. But the vote's own delay is in it, a power cut loses the lock's time, and a later stage starts before its lock. |
| The device's clock in each vote | It costs bytes in votes, before anyone knows that the commit will need them. |
| **The commit names the device's newest frame, and how long ago the gateway heard it** | Chosen. That bounds the start on both sides, and only these commits pay: 7 to 9 bytes, and no short form. In calm runs the bounds were 9 to 12 ms apart, so there is no second exchange. |

If the bounds never come close, the device takes the earlier one. The middle would be better on a path that is merely slow, but six recordings played late would then stretch a hold.

The other two links use the same idea. A leader sends a start only once its session has had a round trip of under 400 ms, which bounds the gateway's copy of its clock. Another shard asks the home, and dates the start by the answer.
That costs one round trip between shards for these commits. Logging the commit first and the start later was passed over, since a shard would then know of a commit that it cannot deliver.
A later branch's commit implies those that it was bound on, so the home marks the ones that must not.

## What comes back

An acknowledgement says nothing of when the device acted, which had [misled the shard before](../../mended-bugs/holds-and-stages/late-brief-hold-is-not-listed.md). A sample would have an age, but "over" can overtake it and the backlog can be full.
So the device stores when it began, beside the part's number, and only that acknowledges the part. It keeps it until the shard's floor has passed, and no longer raises its own floor past it.

A lone hold begins when it is heard. Judging a command against the start would raise a false alarm after each outage of a gateway, when both are late together. So the home compares the two times.

## A shard that was without power

Its clock has missed an unknown time. The date could guess that, but it proves no duration. A brief hold counts as over, as it does after a device's own power cut. A long one goes on, and is reported.
The first idea was to doubt every part that was pending at the outage. That would have raised alarms for all that had been applied on time and merely not acknowledged, so the doubt travels in the commit, and comes back only from a device that acted on it.

## Firmware of protocol 3

Refusing such rules would stop a plant that ran yesterday. The shard instead withdraws a part once its holds are over, ends long holds on time, and says "may" for an acknowledgement that took over a second.

## What failed

- A shard that was not the commit's home started a later stage by itself, as soon as its own share of the earlier ones was over. Its hold was then dropped with 10 s left. The check `held-together` caught that in the first run.
- The general seeded simulation draws such stages, but seldom holds one of their devices up for a second: with shared starts switched off, its first 200 seeds still passed. `SeededStartsTest` aims its faults at the commit.
  With shared starts off, 66 of its first 120 seeds fail `held-together`. With them on, none of 700 did.
- That trial also showed that the check asked for no alarm in a building with no store bag, since nothing in the record shows that such a building answered. It now does, unless a shard was out near the end.

## A restart in mid-hold

A valve that lost power for a second ended its brief hold at the boot, while its pump ran on, and no alarm said so. A brief hold now keeps the mark `shared` in the shard's state, and a boot or a join
before its end raises `apart`. Releasing the other holds was passed over: it would come seconds late, and the author may prefer them to run. 

That left the worse case silent. An output keeps its position without power, so a pump whose device was off at the end ran on behind its closed valve until the boot. The shard could not tell that from a restart after a hold that had ended well.

| option | why not |
|---|---|
| An alarm at every boot after a shared hold | A battery change a week later would raise one. |
| Only where the device has sent no sample since the end | Heartbeats are minutes apart, so a restart within them raises a false one. It is kept for firmware of protocol 3, which says no more. |
| Compare the time of each reported end with the due one | A frame that the radio delays would raise one. |
| **The device reports the end, and a boot or a join before that report raises `apart`** | Chosen. It costs one report for each such hold, and covers a wipe, long holds and a wired gateway's outage. |

A part that is still unacknowledged at the boot may have been applied before it or be applied after it. Only the device knows, so it names the holds that it finds in flash. Without that, a cut in a hold's first second or so was missed, early or late.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Timed holds

`hold … for 5s` lasts for up to 7 days. The device times it, so it needs no message to end. A board cannot tell how long it was
without power, so what happens then depends on the length.

| what happens | no time | a minute or less | longer |
|---|---|---|---|
| The gateway or the coordinators die | stays | ends on time | ends on time |
| The device loses power | stays | ends when power returns | goes on, and the shard ends it on time |
| Both | stays | ends when power returns | goes on for at most what flash says is left |
| The device is wiped or replaced | comes back with its snapshot | is gone | comes back, and the shard ends it on time |

Both the device and the shard count a long hold's time, and the first to reach the end ends it. The device then reports that. The shard
uses a transaction whose rule shows as `(end of hold)`. Unless it has a shared start, the device counts from when it got the hold, and writes down what is left after each twentieth of
the time, and at least every 5 minutes. The shard counts from when it hears that the device has it.

The lists count a hold of a minute or less from its commit, or from when the device reports that it began, if that may be half a second later or more.

Neither looks at the date and time, so no wrong clock can shorten a hold. The price is that neither counts a time in which it had no power.
If the device and all of its shard's coordinators were off during one hold, it lasts longer: by the shard's outage at most.

### Holds that stand together

```
do
  hold {skid}/valve ("open", true) for 10s
  hold {skid}/pump ("on", true) for 10s
end
```

Timed holds that one stage puts on several outputs count from one **start**, however late each device hears. Each then means "hold until the start plus
my time". If the pump hears 4 s late, it runs for 6 s and stops with its valve. The start is the decision. For a stage after `then` it is when the stages before it were
known to be over, so the time that its devices take to wake and vote counts too. The ends lie within a second of each other, in any buildings, where no round trip takes over a second.

| the stage has | a part that comes late | if it comes after the hold's end |
|---|---|---|
| timed holds on several outputs | holds for the time that is left | It moves nothing, shows as `dropped`, raises the alarm `dropped` and stops later stages. Its owner's earlier hold on that output ends, and the part's other lines are carried out. |
| a timed hold on one output | holds for its whole time, so no door pulse is lost | |
| a timed hold, and a `put` or a `hold` with no time on another output | applies that command | It is `applied` all the same. The part's `apart`, `rouse why` and the alarm `apart` say that the two never stood together. Later stages go on. |

A command with no time still stands when the hold has ended, and `rouse check` warns of each rule that has both in one stage. Hold both for the same time if they must end together.
An output keeps its position while its device has no power, and a hold of a minute or less ends when the power returns. The other outputs do not follow it. So the alarm `apart` is raised
if the device is back over a second after the end, or over a second before that of such a brief hold. It says "may", since nobody can tell when the power went. The same goes for a wiped device and for wired equipment whose gateway was down. To stop one output when another has stopped, let a rule read a sensor.

In these cases a device cannot know the start. The alarm `apart` then says "may" if it acknowledged over a second after the start.

| case | holds with a shared start |
|---|---|
| All of a shard's coordinators lose power while the part is pending | One of a minute or less counts as over, and is `dropped`. A longer one can last longer by the outage. |
| The firmware speaks version 3 of the radio protocol | It counts from when it hears. The shard ends one of over a minute on time, and drops a part whose holds are all over before it is acknowledged. |

The check `held-together` of `rouse verify` judges this on the outputs.
