# Wired equipment that votes

A drive on Modbus can be read and written, and nothing more. It cannot lock, and cannot tell one writer from another.

## Where the participant runs

| option | why not, or why |
|---|---|
| A process that pretends to be a radio device | It would inherit frames, keys, wake calls and retries that a wire does not need, and "applied" would be sent when the output is driven, not when it is read back. |
| The shard writes the drive after the commit | A deposed leader would be a second writer, and sockets would enter the shard. |
| **The gateway runs the firmware's `Voter`, `Journal` and `Sampler` on a file** | The commit logic exists once. The gateway's session hands over the wired members of a roster, and the shard cannot tell the difference. |

Only the last was built, so there are no figures for the others.

## Telling an owed write from an override

After a restart the journal says that the fan should be at 80, and the register shows 55. Either the gateway died before it
wrote, or somebody has turned the fan down since. Firmware drives any output that is not where its bag says, which here would
fight that person at every restart. So the gateway also keeps, for each actuator, the value that it has written and read back,
and gives that to the firmware as the output's position.

A drive that loses its setpoint in a power cut cannot be told from a person either. Writing it again when a connection
returns would undo an override made during a network fault, so it counts as an override, and calls a person.

## A value that the drive will not keep

A drive that clamps 80 to 60 stays in override, and a device in override takes no new command. Joining again would write 80 again.
So a snapshot's value outside the point's range is not written, and lowering `max` is the way out.

## The library

`com.digitalpetri.modbus` is asynchronous and built on Netty, which the nodes already load; j2mod would need a thread for each
device. Its reconnection is not used: a connection that was silently made again would hide a drive's restart between a write and
its read-back.

Since [the bridge's queue](modbus-bridge-queue.md), only its encoding of requests and its event loop are used. Its client has threads and timers of its own, so nothing under it could run on the
virtual clock, and it does not check an answer's unit. The two sections above describe 0.2.0; [the reconciler](wired-reconciler.md) has what replaced them.
