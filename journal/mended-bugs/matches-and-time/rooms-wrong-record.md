# Six seeds had a wrong record, or seemed to

`soak` found them in 0.4.0, three with `--rooms`. Only the first was the product's error. The others were errors of the checks, which the table describes as they were.

| Seed | How it showed | Cause | Test |
|---|---|---|---|
| 10200867 | A match that had committed was also `missed`, with an alarm. | An unheard alternative carried the match on through an outage of all coordinators. The outage dropped the rule's steps and its commit, so the late readings look like a new match. | `HiddenMatchesTest` |
| 10201690 | A "may be a repeat" named a sound sensor as unheard. | The rule matched again just after a break, before that sensor had answered. `HonestDoubt` allows this only if the break was real, and a jammed sensor had filled it. The shard could not know. | `MisjudgedRecordsTest` |
| 10200513 | A `when for 4s` seemed to fire after 2.6 s. | The match had lasted 4.7 s in the room, and 4.1 s since a resume. `MatchTiming` counts from the jammed sensor's rejoining. | `OpenSeedsTest` |
| 61400612 | A "may have missed" named a sound sensor as unheard. | A commit took the rule's token 86 ms before that sensor first joined, and it fitted from its first reading. Faults kept a later commit from that bag's shard, and its blur reached back over the first, so `HonestDoubt` saw no end. The first guess, that it could not work out this rule's matches, was wrong. | `OpenSeedsTest` |
| 83001702, 83003346 | A rule had more `missed` attempts than the check found matches. | A sensor with a deadband took some 150 samples behind a lock. It reports them all, but holds only 63 to publish, and for a deadband `NoFalseMiss` goes by those. The rooms had 35 and 46 matches, and 31 and 43 are `missed`. | `MisjudgedRecordsTest` |

**Fix** of the first. An outage now keeps the last commit if some alternative had yet to confirm the end of its match. A reading that waited through
the outage is dated too early, never too late. So if one fits before that end, it may have kept the match up. What follows is then
"may have missed", or a commit that may be a repeat.

An earlier try counted an alternative as unknown wherever its steps were forgotten. The seed still failed, because the
timeline had moved past the match's beginning by the time it ended.

## The checks

A tester who had no part in that fix read the five records, and found each true. Each check now knows one more fact, and spoiled records still fail it.

| Check | What it now knows | What it still rejects |
|---|---|---|
| `honest-doubt` | The break that the shard saw before the unheard sensor told its part. | The same doubt once that sensor has been heard, or 10 s after the break (`RoomTruthTest`). |
| `honest-doubt` | For a first join, the commits' own times. | A doubt with no commit, with a join before the commit, or a minute later (`FaintMatchesTest`, as are the rest). |
| `match-timing` | A reading that is published again at a join is as old as the latest sample that it can be. | A timer that counts from an earlier sample of the same value. |
| `no-false-miss` | A reading with no room behind a lock leaves a gap in the published numbers. | A miss with no such gap, within the deadband, or recorded twice. |
| `deadband` | The same. Its false finding had hidden behind the other. | Two close publishes with no such reading between them. |
