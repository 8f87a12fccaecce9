# An attempt to break the latch, and a second look at three limits

Someone who wrote none of the latch, the held reads, the witnesses or the new alarms used them on real processes, by the manual's words. Devices were simulated, and Modbus equipment was a mock.
Each script ran once. That shows that the plain cases work, and says nothing of races.

## What was tried

| Area | Checks | Covered |
|---|---|---|
| Latch, commands | 51 | 18 forms of a lesser command (stages, holds, globs, `under holds`, `without votes`, another building's home), `0.0` and `-0.0`, a stale id, the ends of holds, two sources, a loop, an interlock, Modbus with `hand-back`, a scoped token, stages that wait on either side |
| Latch, life | 24 | Failover, pause, a renamed device, a renamed rule, restore, a wipe with `replace`. By eye: a device or a point removed and rolled back. |
| Latch, wired edits | 3 | A renamed point. Only the first was a real try: its refusal also stopped the other two edits. |
| Upgrade from 0.4.1 | 7 | One coordinator, the documented steps, a lesser rule that undoes a `safety` put, and that release's backup |
| Held reads, names, `blocked`, a wipe | 24 | 18 client lines, of which 4 were refused as mistakes, rules in two buildings, eight beds, a restart, two lost events |
| Witnesses | 10 | No witness, `vouch` and its audit, an operator's token, a gateway for and against, an empty gateway through two boots, an old disk with no move |

Three checks failed. One was the script's mistake: it expected a device that had never moved to have printed its value. The other two are only-replica-goes-back-unnoticed, below.
No lesser command moved a latched output without naming the latch, and no latch stuck. Not tried: BACnet, MQTT, the console, and leaders of two releases side by side.

## Found

| What | Now |
|---|---|
| An excursion of 2.5 s raised no alarm under a delay of 2 s, if it **began** while its gateway stood still for 1.1 s. | Mended. `FrozenNodesTest#anExcursionThatBeginsInAStandstillAndOutlastsItsDelayIsRaised` |
| An edit that renamed a latched point of a radio device ended the latch, and neither `plan` nor `apply` said so. So did removing it, or changing its type. | Refused, as for a hold and for a move. `SiteEditTest#aLatchedPointGoesOrChangesItsKindOnlyAfterItsReset` |
| The manual said that a latch keeps its rule's old name. It follows the rename. | The manual is mended. |
| A site's only replica goes back to an old disk unnoticed. | [Mended since](../mended-bugs/backups-and-recovery/only-replica-goes-back-unnoticed.md). See below. |
| On 0.4.1, lesser puts beneath a hold moved a base value away from a `safety` put and back. The upgrade latches it. | Left. It is the safe side, and is listed. |
| `why` of another building's rule calls its `rd` of a held output "met". The lines above give the hold as the cause. | Left. |

## Verdicts

**An event that expires while its commit waits in the log: the limit stands.** Up to the proposal, a run whose log will stall and one whose log will not are the same, and the second must commit.
After it, the entry may be on other disks. Two ways round were considered. A second entry that confirms the first can stall too. A last time of use in each command would let one device drop its part while another acts.
`expires_s` has also never bounded when a device acts, which can be a wake period later. The report is thinner than for a vote: below `safety` it is only in the history, and the client's answer does not say that the event had expired.

**A short excursion after a standstill: the behaviour is right, but the argument covered half of the case.** A frame that lies unread is dated late. For the reading that ends an excursion, that makes a false alarm.
For the one that begins it, that *lost* a true alarm, against "one cause is one alarm". The doubt was already logged with the sample. An excursion now keeps its first reading's doubt, and one that may have lasted for its delay is raised with the same words.
The cost is that an excursion which falls short of its delay by less than a round trip to the leader is raised too.
The two runs are the same only to a gateway that asks nothing more. The device knows the true age, and could be asked for it after its reading has been passed on, which would delay no smoke report.
So this is a limit of the present radio protocol, and not of nature. It errs on the safe side and says so. A standstill of under a quarter of a second still passes unseen, in both directions.

**The lone disk's condition holds for a moved building, and is too weak as a condition of all the promises.**

- For a move, neither reading nor running found a way past it. A gateway with an empty disk did not vouch, in either of two boots, and `vouch` was refused against a gateway's word.
  But by reading, one outdated gateway is enough, even another building's, and it need only be heard before a better one. It need not have been off: cut off will do. The manual now says so.
- Without a move it is broken: **only-replica-goes-back-unnoticed.** The only replica goes back to an earlier image. That is one outdated disk, and the gateway is up to date, so the condition is met. The line and the gateway vouch,
  since they know only who holds the building. A token was taken twice in 3 of 3 runs. In one of them the fan had been commanded after the image, so its gateway had seen newer work, and the second `get` still committed at once.
  For a last commit to a store bag, nothing outside the disk knows, and the run is the same as one in which it never happened. For anything that a gateway or the catalog has seen, the runs differ,
  so the whole is no limit. A witness that remembered the term and the highest commit that it has heard of would catch those.
