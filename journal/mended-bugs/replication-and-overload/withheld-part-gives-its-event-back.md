# An event of a withheld part was taken twice

**Found by** reading, and shown on real processes at two sites.

**Showed.** A transaction in `b` took an event from `a/pump`, stored its value, and started that pump. An exempt rule overtook it, and the pump's part was `dropped`.
The stored value stood, and the event was still in the pump's bag, where a second transaction took it. The part's slots, safe puts, holds and releases were lost likewise.

**Cause.** A device has one part for all its lines, and applies or releases it whole. Withholding released it, and dropped all its ops. The checks left the same ops out of the commit, so they saw nothing.

| Option | Why not, or why |
|---|---|
| Remove the event from the store alone. | The device would keep it, and refuse every `none` on that point. One that never expires would fill its room. |
| Take it off the device later, in a transaction of its own. | Store and device differ meanwhile, and a slot's new tuple would get another id on the device than in the log. |
| Have the device join again, and take a snapshot. | It would lose its other events and its brief holds, and take no stop until it had joined. |
| A commit that names the ops to skip. | Firmware of radio protocol 4 would apply them all. |
| Refuse such transactions. | They are valid in 0.4.1, and nearly always safe. |
| **Never lock tuples and exposed commands in one part.** | Chosen. |

**Mended.** Nothing is dropped any more. Withheld commands stay owed, as a stage 0 that their own shard carries out once it is safe. So they have all that a later stage has: a newer command
supersedes them, later stages wait for them, and they last through failovers, backups and renames. The alarm `withheld` is raised in the entry that withholds them. That holds for a later stage's too, which had none for 15 s.

If an exposed branch both commands a device and takes or stores tuples there, the device votes on the tuples alone, and that part always commits. The commands are always owed, and follow at once unless they have been overtaken.
That costs such a transaction one more round. It needs another home than the interlock's building, an exemption, and both kinds of line on one device.

**Tests.** `OvertakenByExemptTest`. The checks now keep every op of a withheld part: the tuples' ops count at the commit, and `ThenOrder` demands the commands' follow-up.
