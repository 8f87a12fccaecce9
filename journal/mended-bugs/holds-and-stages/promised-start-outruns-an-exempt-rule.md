# A start that waited for another building committed in a breach

**Found by.** `rouse soak --plant --from 96101023`, with the check `interlocks`. The check is right.

**Showed.** A stage had its fan's vote, and waited for a device of another building. An exempt rule then broke the interlock, and the stage committed 64 ms later and started the fan.
In a directed test a pump started against a valve that had been shut for about a second. The gap was as long as the other building took.

**Cause.** A branch is judged as it binds, and again with its own votes. After that it relies on later transactions to heed its claims, and an exempt rule does not.
Within one building the second judgment and the commit are one step, so that case was safe.

**Mended.** When a commit has needed its exemption, `InterlockGuard` judges the waiting branches on that interlock once more. One that is now unsafe is reported lost, as if a device had withdrawn its vote.
Nothing changes in a run with no such commit.

## When the home has already decided

A branch that is prepared for another building can only ask its home to abort. If the home decides before that word arrives, the commit stands.
The pump then started against a valve that its own leader knew to be shut, after as long as the line was down.

**Two runs.** The pump and valve are in `a`. The home `b` has `a`'s promise and its own lamp's vote, and hears nothing more from `a`.

| Run | In `a` | `b` should |
|---|---|---|
| 1 | Nothing has happened. | commit |
| 2 | The exempt rule has shut the valve. | abort |

`b` cannot tell them apart, and asking again only moves the gap to after the answer. Nor can `a`, when the leak comes, tell whether `b` has already lit its lamp.
So one of three things must give: the exempt rule does not wait, no command is given in a breach, or every part of a commit is applied.

These two runs assume that `b` decides. If `a` did, it would judge and commit in one step, and nothing would give. So for a commit with exposed commands in one building the limit is a choice:
a transaction's home is its first bag's building, and its author can avoid the race by naming a bag of `a` first. It is forced only when two buildings each have an exposed command.
Whichever decides, the other is then `a` in the runs above.

| Option | Why not, or why |
|---|---|
| The exempt rule waits for the home. | A leak would run for as long as a line is down. |
| Order the start first, by `a`'s log, and call the exempt commit the breach. | The history would be legal, and the plant no safer: the pump still starts dead-headed. Only the check would have changed. |
| Make the interlock's building the home. | A key has its answer at its home. If interlocks chose that, a retry after an edit of the site would run twice. A rule would move to another building, or site, when someone added an exemption. |
| Let the interlock's building decide for the home. | That is a second commit protocol, in which the home is the one in doubt, with its keys, marks and locks. Commits with exposed commands in two buildings would still need withholding, so no code would go. |
| Make every such command a later stage. | It changes the order and the wait of all such commits for a rare race, and leaves the same half behind. |
| Keep the device locked until it is safe. | No later command, not even a stop, passes a lock. |
| **Withhold the part.** | Chosen. Nothing moves toward danger, and a person is called. |

**Mended.** A promise with a command that an exempt rule could make unsafe is logged as `exposed`. The entry of an exempt commit marks those that it has made unsafe as `overtaken`.
When such a branch commits, it is judged once more. Each part that is still unsafe is named in `Resolved`, and is released at its device.
At first it was then dropped, which left the commit half applied for good. Now [it stays owed](../replication-and-overload/withheld-part-gives-its-event-back.md), and goes ahead once it is safe.

Two things had to follow. A participant used to tell its devices of a commit before its own log had it. A next leader could then have withheld a part that was already applied,
so an exposed branch waits for its log, which costs it one append. So does a branch that needed its exemption ([why](../replication-and-overload/next-leader-forgets-an-exempt-command.md)). And nothing is prepared on top of an exposed branch, since it could rest on a command that is never given.

**Limit.** The rest of the commit goes ahead meanwhile. The promises page says so.

**Tests.** `OvertakenByExemptTest`. The record has a line for each withheld part. The checks then demand that its device did not act, and `WithheldParts` demands the exempt commit and the alarm.
A seeded case varies the command, the stages, the leak's time, the delay and a failover. Its first 150 seeds withheld 76 parts, and every check held. `soak --plant` meets the race too seldom to test it.

Its seed 53 also found [a lock that never ended](../replication-and-overload/late-message-lengthens-the-round-trip.md).
