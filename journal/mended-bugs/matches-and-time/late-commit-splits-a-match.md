# A commit that is heard late splits a match on one bag

It is what [the dating of commits](match-handed-between-buildings-fires-twice.md) left.

**Found by.** `rouse fault-search storm --from 6 --run 5 --out DIR`, as `once-a-match`.

**Showed.** A rule of b1 reads any token in `b1/tokens`, and has fired. At 783 ms b2 commits a put of a second token there, and its word to b1 is lost.
At 826 ms b1 commits the take of the first. At 934 ms it hears of the put. The bag was never empty, but the rule committed again, and did not say that it may be a repeat.

**Cause.** Two commits that do not conflict may be applied in another order than they were decided in. Dates ordered the steps of different lines, but one line's steps were only appended.

**The kind.** Each of these was wrong too.

| case | what happened |
|---|---|
| A late take, overtaken by a put | The real break was never seen, so a match was missed in silence. |
| A `none` line | The bag only seemed empty, and the rule raised `missed`. |
| Alternatives in two bags of the rule's own building | Such a rule keeps no steps, so it went by arrival. |
| A rule of a third building that follows the bag | The feed has the owner's order. |
| A bag that only its own building watches | The word's repeat had no date at all. |

**Fix.** The leader keeps the latest writes of watched bags (`RecentWrites`). When a share comes that belongs before some, `LateCommits` undoes those, and works the rule's matches out again.
Every far share now has its date in the log, and is never dated before it was prepared. The feed marks a change that came late.

The order is unknown after a failover or an outage, since the writes are only in the leader's memory and a date from before an outage is too early. Then a match that the commit begins says that it may be a repeat.
If the commit may have broken a match that stands, a `safety` rule fires again and says the same, and any other rule gets `may_have_missed`. A rule that fires while a share that would have kept its last match up still waits for its word says so too.

| other way | why not |
|---|---|
| Letting a put and a take in one watched bag conflict | It is exact and short. But a building that is down with a prepared put would stop another's `safety` rule from taking the last token. |
| Amending the line's last step | A step keeps one tuple, and a put that changes nothing makes no step. It could not find a hidden break. |
| Not reviewing a rule while a share is prepared | It does nothing for the followers, and holds rules up while the share's home is down. |

**Left.** A leader that fails between the doubt and the commit forgets the doubt. Followers are told only at cluster version 6.

**Tests.** `LateCommitTest`, and that run of `FaultSearchTest`.
