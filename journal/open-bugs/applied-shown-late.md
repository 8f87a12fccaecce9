# A part shows `pending` for over 5 s after its device has acted (open)

**Found by.** The author of the fix for [verify-is-blind](../mended-bugs/testing/verify-is-blind.md).

**How it showed.** A check of the 5 s (P18) was written for [verify-is-blind](../mended-bugs/testing/verify-is-blind.md). It failed 15 of the first 60 rough seeds, and 2 of about 5,100
others. Most lags were 5 to 9 s, and the longest was 20 s. The answer errs on the safe side: nothing shows `applied` early.

**Cause.** In a busy cell a rule's acknowledgement goes alone after 3.6 s. If that frame is lost or held up, the gateway polls at its lowest rank, and on three poor hops
only one poll in four comes back. A device without a wake-up receiver can be polled only in its next window.

**Tried,** on the same 60 rough seeds:

| change | seeds that miss the 5 s | aborts |
|---|---|---|
| none | 15 | 427 |
| acknowledge within 1.4 s, and 0.7 s in a quiet cell | 2 | 426 |
| that, and poll at the normal rank | 1 | 651 |

Neither keeps the bound, and both spend airtime in the cells that have least of it, so neither was kept.

**Mended in part.** The time of a lone acknowledgement now follows from the path: it leaves room for as many polls as are all lost once in 100,000 times, and is at least 0.7 s. Good paths keep
their 3.6 s, and so their airtime, and so do channels on which frames collide. The case that was this bug's test, 52 far rooms with reordered frames, now keeps the 5 s. A poor path's acknowledgements ride on other frames less often.

**Still open.** With the check in place, and earlier acknowledgements on colliding channels too, a run over the first 60 rough seeds was stopped early with eight failures:

| seeds | what they have | a lag in each |
|---|---|---|
| 1, 22, 49 | Six hops or far links, on a channel where frames collide. Polls yield there, since pressing [collapsed such cells](../mended-bugs/radio/busy-channel-shuts-device-out.md). | 7.8, 28 and 9.6 s |
| 2, 6, 37, 40 | A crowd, which keeps its 3.6 s because earlier acknowledgements cost it more listening than its test allows. | 5.0 to 6.3 s |
| 48 | Six hops, bursts of loss, and a fifth of the frames up to 5 s late. | 5.1 s |

**Mended further.** With [reservations](../mended-bugs/radio/jammed-far-cell-misses-firings.md), a deep cell whose frames collide acknowledges within 1.4 s, and any device four hops out or more does so in two copies.
Of 31 runs like seed 22, one now misses the 5 s. In `JammedCellTest`'s fuller cell the longest lags were 32 to 63 s. They are now 2.3 to 5.9 s, and four runs of nine still miss. Acknowledging within 0.7 s left the same number.

**The check.** `rouse verify` now has `shown-in-time`. It leaves out the three cases above, which would fail it. Over the first 400 seeds it found a fourth, seed 287, and for a time radios with bursts of loss were left out too.
That was [another bug](../mended-bugs/radio/late-vote-puts-off-a-poll.md), and they are judged now. It also leaves out runs of real processes, whose machine may stall for longer than the bound has to spare. No number of tries makes the bound certain on a channel that loses frames at random, so a rare run may fail it elsewhere too.

**Left to try.** Let a crowd's members repeat their acknowledgements until a floor confirms them.

**Tests.** `AcknowledgementTest`: two that pass, and one that is expected to fail. `BoundsTest` has the check's own.

**A fault of the check.** `shown-in-time` called a dropped part late, in seeds 9102823, 9104490 and 9104652 and in the script of [momentary-dropped](../mended-bugs/holds-and-stages/momentary-dropped.md). It now leaves such parts out. `FailingSeedsTest` keeps the last seed.

A sweep then failed seeds 9201264, 9202172, 9204003 and 9205895 in a like way. There a device had acted on a brief hold, and was wiped before its acknowledgement got through. Such a part rightly shows `dropped` from the device's next join,
and the check waited for `applied`. It now holds that join to the same 5 s. `MomentaryWipeTest` has a history on each side of that.

Seed 9512267 has a part that showed `pending` for 6.5 s on a shallow cell without collisions. Its device had been jammed for 22 s. It was not traced. That was at `057b81c8`; `AcknowledgementTest` is the bug's expected failure.

`rouse generate health-system-failover --cells 16 --sites 4 --seed 7` had one more among 7,630 commits: 6.5 s, at one hop. The device acted at 73.0 s, and its building went back to
a restarted coordinator at 76.1 s, just before the lone acknowledgement was due. The part showed `applied` with the device's next frame. The check allows for a failover, but the record
does not show a hand-over. It was not traced further.

**What the later failures shared.** An acknowledgement is said once, late in its 5 s, and whatever then had to fetch it did not know that time was short.

| where | what was lost | now |
|---|---|---|
| Power returns to a cell of 100 rooms | The device forgot that it owed one, and its polls waited as those of a dead device. | A boot's frames say which numbers are over, and a cell that is heard again has its silent devices tried at once. None of 8 runs is late; with the first change alone, 3 of 4 were. |
| A leader hands over | It had the acknowledgement and had not logged it. The gateway then waited a whole time for another. | The gateway remembers it. The cause is by reading, and only `ShardItemsTest` tries it. |
| No wake-up receiver | A poll could go only in a window. | The device repeats it until it is noted. |
| A swamped cell | Polls stood back for `safety` work, and called a badge reader a dozen times for a vote that it never gives. | An overdue poll keeps its place, and is pressed. On far links at the peak, about one firing in 15,000 still shows late, by under a second. |

Soak seed 328 was the swamped cell again. An overdue poll kept its place, but that was behind 60 `safety` votes, so its first call came after 1.4 s. The two oldest overdue polls now go ahead of those.

The full cell six hops out, which failed on every second seed, had [another cause](collisions-collapse-a-cell.md): a device was called again and again, and never asked. Its twenty seeds now pass.

**A crowd.** Of 200 dampers three hops out, a fifth showed late, by up to 1.8 s. Their acknowledgements alone need 2.1 s of the channel, and the copies of their commit 2.5 s. That is now the expected failure.

**Polls stuck behind other work.** In rough seeds 61500019, 71500069 and 9800107 the first call of a poll came 4.8 s after the commit.

| cause | fix |
|---|---|
| Calls for outcomes and votes took every address. | Up to three overdue polls go first in each call. |
| A poll for a `safety` command never counted as overdue. | It does after a second. |
| Nor did one whose device was also wanted for a vote, which waited behind a wide read. | It does. |
| The time of an acknowledgement allowed for neither a queue nor slow calls. | It allows 0.5 s, and the length of a call. |

In 16 bursts of 26 far rooms the longest lag was 4.0 to 5.3 s, and is now 3.5 to 4.7 s. `AcknowledgementTest` has two tests of it. The cost is that a far device's acknowledgement finds a ride less often.

**Still open: a crowd, and collisions.** A crowd now acknowledges within 2.4 s. The longest lag of 200 far dampers, in two runs:

| acknowledged within | 3.6 s | 2.4 s | 1.8 s | 1.2 s |
|---|---|---|---|---|
| lag | 6.9, 6.2 s | 5.6, 5.3 s | 6.3, 5.7 s | 6.8, 6.8 s |

Earlier ones hold up the copies of the commit. Pressing a crowd's polls gained nothing. Where frames collide, the lag of 60 far dampers still reaches 8 s.

**A poll waited for its frame behind older votes.** Once its calls had failed, the device was believed to listen, and the one frame in 50 ms that passes a busy channel went by age. An overdue poll now takes it first. Bursts of 26 far rooms with late frames: 2 of 24 runs showed late before, and 0 of 48 after, with a longest lag of 4.8 s.
