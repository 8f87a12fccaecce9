# Four excuses that could hide a wrong answer

**Problem.** [The audit](../../runs/audit-of-excuses.md) found four checks that allowed more than the promises do. None was known to hide anything, since none had been tried without its excuse.

Two of them made up for facts that the record lacked. So the simulator now records those, and the product is unchanged:

| Line | Fact |
|---|---|
| `proposed` | When a commit was decided, by the true clock. The leader stamps it with its own date, and the simulator knows when that clock gave that reading. |
| `last_heard` | When a frame of each device that the commit read had last reached a gateway by then. |
| `silence` | The air lost a frame or call of a device, and nothing came from it for half a second or more. Real processes record this too. |

| Check | Was | Is | Spoiled record |
|---|---|---|---|
| `no-silent-miss` | One alarm for all of a rule's matches | The alarm's count covers each `missed` attempt, and each match that has none | `SilentMissTest` |
| `fresh-votes` | The reported wait dated the proposal. Only a contradiction that lasted to the commit counted. | The true time of proposal. The first contradiction counts, and so does a silent device with none. | `StalledLogChecksTest`, three ways |
| `match-timing` | `when for` 1 s early, and more in the room | 2% early, and no more | `RoomTruthTest`: 9.75 s of 10 |
| `honest-doubt` | Any `overflow`, any lossy path and any device without a receiver, for the whole run | A silence of the air, or a sample that was never published, near the doubt. No receiver is no excuse. | `RoomTruthTest`, both ways |

## Options for the time of a proposal

- The first appearance of the entry on a disk or a link needs no word of the cluster's. But a stalled log holds those up too, which is the case that matters.
- Undoing each node's clock jumps by arithmetic is ambiguous after a jump of 2 s, unless the leader is known.
- Remembering each reading of a wrong clock is exact, and was chosen. A leader that stamped an older reading would still pass this half of the check. It could not hide the vote's age at the commit, which needs no stamp.

Real processes have no true clock, so there the report still dates the proposal.

## Wrong first tries

- Every `missed` attempt of a `safety` rule was made to need an alarm. Four of the first 2,200 seeds failed, such as `--rooms` 91000086. There the attempt tells of the last values of a match that did commit, and the promise is an alarm for a match "without a commit". For rules whose `do` uses a reading, the room's matches are counted instead.
- A vote was dated from its lock. A reading that goes to actuators may be newer than the lock, as `SentValueTest` showed, so it is dated from the later of the two.

## Seeds in which the check was wrong

Each fails on 0.4.1, and passed with the same product and the mended check. Each has a legal and a spoiled record.

| Seeds | Cause | Fix |
|---|---|---|
| 86015628, 86002917, and the new 91000782 | A sample lay within its deadband. A wipe then made it a reading, and its commit was dated by the first sample. | `Witness` takes the later sample. |
| 86001139 | A slow commit with no stale vote was dated by its decision. | It is dated by `proposed`. |
| 84000890 | A `when for 2s` on the absence of events was broken 1.9 s after their device first joined, and 2.8 s after it booted. The doubt was honest. | A first join excuses a timer's doubt for 45 s, also where the room's truth is not worked out. |
| 86000389 | A lock outlasted a power cut of 76 s, and was shared by an attempt that began as the run ended. | Such an attempt is dated by the ids before it, as after a wipe. |

## Sweeps

| Build | Seeds | Failed |
|---|---|---|
| 0.4.1's product, first tries of the checks | 1,000 ordinary, 1,000 `--rooms`, 200 `--plant`, from 91000001 | The five above. Also 91000733 (`no-match-forgotten`, as on 0.4.1) and 91000912 (`no-bag-blocked`), which were not traced. |
| `7be29525` | The same numbers, from 93000001 | 4. In 93000002 the soak's operator used one key twice. [93000511](../../mended-bugs/matches-and-time/many-late-matches-share-a-record.md) and [93000692](../../mended-bugs/alarms-and-records/brief-match-raises-no-alarm.md) of `--rooms` are bugs. The fourth, an ordinary seed, was not noted. |
| `0c94d509` | 1,000 ordinary, from 93000003 | None |

Only 93000692 needed one of the stricter checks. All were run without the rough seeds.
