# A pump that had restarted was started against its closed valve

**Found by** an independent test of interlocks on wired equipment.

**How it showed.** A power cut cleared the registers of a pump and its valve, which both had a `restarts` signal. The pump's drive came back first.
The gateway wrote it 80 while the valve stood at 0, and no `interlock` alarm was raised.

**Cause.** Commits, `hand-back` and `resume` are judged by the interlocks. The gateway's own rewriting was not: after a restart, at the end
of local control, or when BACnet slots are found empty.

**Fix.** Such a write needs a lease that was asked for after the loss was seen, so the request carries the new readings. The shard withholds the lease
while `RewriteOrder` finds no other term of the interlock to be safe. Wired equipment counts only once it has answered a probe since the request,
because the same power cut may not have been noticed there yet. After 5 s the waiting equipment shows `fault`, so that no loop or trend takes it to be at its
command, and `waiting` names the device to mend.

Leaving such equipment in override was passed over, since a person would have to restart every pump after every power cut.

**Cost.** A rewrite waits for a round trip to the shard, and for a reading of the other device. Equipment that waits votes for nothing, not even a `safety` command,
like any other that is faulty. A lease of no length is new on the wire, and gives a gateway of 0.4.0 no right to write. Nothing new is logged.

**Not mended.** These are still written at once: an output whose interlock has an `exempt` rule, since the command may be that rule's; a write-only point; a
device with a pending part; and devices that would wait for each other. The outputs of one device are written in the order of their commits.

**Tests.** `WiredInterlockTest`, and the case `restarted-pump-runs-against-its-valve`, whose variant `exempt` is open.
