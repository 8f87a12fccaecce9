# A pump that had restarted was started against its closed valve

**Found by** an independent test of interlocks on wired equipment.

**How it showed.** A power cut cleared the registers of a pump and its valve, which both had a `restarts` signal. The pump's drive came back first.
The gateway wrote it 80 while the valve stood at 0, and no `interlock` alarm was raised.

**Cause.** Commits, `hand-back` and `resume` are judged by the interlocks. The gateway's own rewriting was not: after a restart, at the end
of local control, or when BACnet slots are found empty.

**First try.** The shard withheld the device's whole lease if a register was read at a safe value and commanded to an unsafe one. That missed write-only points, and had to spare
pending parts and every interlock that exempts a rule. It also made a pump that waited refuse a `safety` stop.

**Fix.** The gateway names each lost command, with its value, in its request for a lease, and writes none before the answer. The lease lists the points that `RewriteOrder` withholds, because no other term
of their interlock is seen to be safe. Wired equipment counts only once it has answered a probe since the request, because the same power cut may not have been noticed there yet.
A command that an exempt rule gave is not withheld.

A withheld output leaves the line of writes, so other commands pass it, and its own part stays pending. A new command to it is judged in the same way: a stop is written, and a lower speed waits.
So does the value under a lost hold that runs out. A pending part that a stop has replaced is acknowledged with that stop, and is not written.
After 5 s the equipment shows `fault`, so that no loop or trend takes it to be at its command, and `waiting` names the device to mend.

Leaving such equipment in override was passed over, since a person would have to restart every pump after every power cut.

**Cost.** A rewrite waits for a round trip to the shard, and for a reading of the other device. Faulty wired equipment under an interlock is refused by its gateway, a round trip later than by the shard.
Two fields are new on the wire, so the gateway and the leader must both be upgraded. Nothing new is logged.

**Tests.** `WiredInterlockTest`, `LostCommandsTest`, and the case `restarted-pump-runs-against-its-valve` with its variant `exempt`.
