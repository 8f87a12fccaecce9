# BACnet controllers as participants

## The problem

A hospital's plant is on BACnet, and Rouse could reach only its own radios and Modbus. A trial against two BACnet stacks had shown the main difference from Modbus: a write of 80 to slot 10, under an operator's 25 in slot 8, is acknowledged and moves nothing.

## The codec

| option | finding |
|---|---|
| BACnet4J | GPL or commercial, and not on Maven Central. |
| PLC4X 0.13.1 | Only codecs, in 24 jars. It could not parse 13 of a real stack's 72 objects, and one unknown enumeration lost a whole answer. |
| **Our own** | It parses tags into a tree and gives them meaning only when asked, so an unknown value spoils nothing. |

The simulated controller uses the same codec, so the simulation cannot find a mistake in the bytes. Wireshark's reading of each kind of packet, and real processes against `@bacnet-js/client`, do that.
That peer neither routes, nor sends segments, nor is a BBMD. Those three are checked only by Wireshark and by our own simulation.

## Slots in a proxy that knows only values

The proxy tracks one wanted value for each output. A hold of 80 over a base value of 80 must still be written, and later relinquished.

| option | |
|---|---|
| One slot for everything | Simplest, but an operator could not see a hold's level. A site can still choose it. |
| Mirror every hold in its slot | A covered command would be a write that moves nothing and can fail, so the reconciler, its file and the log would all need a second kind of owed write. Not built. |
| **The state is the top command with its slot**, as the text `80@11` | The reconciler, its file and the log compare it like any value, and none changed its format. The cost is a base slot that is stale under a hold. |

Being outranked is kept apart from that state. Unlike a Modbus override it need not be remembered, since each reading says it again, and Rouse's writes cannot undo it. So holds go on ending under it. All of Rouse's slots being empty means a restart, with no `signal` point needed.

`safety` is under an operator's slot 8 by default. On the radio an override stops a `safety` rule too, and a fan may be stopped because somebody has a hand in it.

**Wrong guesses.** That every held point has an `initial` value: on BACnet that would take the output from the controller's program for good, so the rule was lifted for commandable objects.
That a write which is acknowledged and then absent was refused: seed 72 of the soak restarts a controller between the two while the gateway is paused, and got a false override. Such a write is now made once more.

## Notifications

Taking the value from a notification saves a round trip. But UDP repeats and reorders, and a notification has no number, so an old one could take a point back in time and fire a rule. So a notification only causes a reading, at most one every 25 ms for each batch.
That also bounds a flood. The cost is that a pulse shorter than a round trip is lost. Only this design was built.

A reading is sent again half way through its time-out. A write never is, because the copy could land after a later write.

## Figures

They are in `docs/guide/bacnet.md`. The start is bound by the 360 samples a second that a gateway may send: 10,000 points need 28 s.

## Figures

`benchmarks/bacnet` runs three coordinators, one gateway and 200 controllers of 45 sensors and 5 outputs, as real processes. The sensors change 200 times a second.
It times a change from its notification until the API shows it. These runs had a share of 8 cores, on a 32-core machine with a load average of 150 to 185.

| run | changes timed | p50 | p99 | worst | all 10,000 points stored after |
|---|---|---|---|---|---|
| `--seconds 20` | 500 | 17 ms | 45 ms | 66 ms | 35 s |
| `--seconds 40` | 752 | 28 ms | 83 ms | 146 ms | 48 s |
| `--seconds 40 --hostile`: one controller stops serving, and one floods | 678 | 31 ms | 121 ms | 164 ms | 48 s |

Every sensor of the sound controllers was right in the store at the end. The gateway used a third of a core and 670 MB.

Three later runs of `--seconds 30` had 3 cores to themselves, for all the processes and the controllers. The rest of the machine, and its disk, were busy.

| changes timed | p50 | p99 | worst | all 10,000 points stored after |
|---|---|---|---|---|
| 793 | 15.7 ms | 42.6 ms | 86.9 ms | 34 s |
| 811 | 14.6 ms | 47.8 ms | 106.7 ms | 35 s |
| 843 | 13.7 ms | 36.0 ms | 45.0 ms | 35 s |

No point was wrong at the end. The aim of 100 ms holds at p99 in each run, and the worst change of one run missed it.

## Against other stacks

These were run once, on loopback, and are not in CI. None found a fault.

| peer | what worked |
|---|---|
| bacnet-stack's `bacgateway`, as BBMD and router | Registering as a foreign device, and finding and reading the Device objects behind the router. They have no points. |
| Its `bacserv`, found through that BBMD | Discovery, and timed holds of an analog, a binary and a multi-state output. |
| Its `bacepics`, through that BBMD | Finding `rouse bacnet`, and reading all its objects. |
| A router written on npm's codec, with a controller of 701 points behind it | Answers in segments of 480 bytes, all 700 readings, and a hold. npm's client also joined the segments of the server's list of objects. |

Neither stack was got to send segments by itself, so only the bytes of those that the gateway took were independent, and not their pacing.
