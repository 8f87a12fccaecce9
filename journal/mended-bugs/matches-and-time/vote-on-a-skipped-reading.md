# A vote on a skipped reading counted for an older one

**Showed.** An independent check on starved cores failed `valid-at-decision` once. Three shades were sent a reading one sample older than the one that their sensor had pinned. It was never released.

**Cause.** A vote names its sample by number, and the shard takes the newest logged reading up to that number. A gateway that waits for credits can merge that very sample into a later one, if it hears the later one before the vote. The log then looks caught up, and its newest reading up to the vote is one that the sensor has left. The run's record does not show single summaries; `SkippedVoteTest` gives the same wrong commit in this way.

**Mended.** A part remembers which samples were skipped while it stood. A first vote on one of them is void, and its readers ask the sensor afresh. The other devices' votes stand.

| option not built | why not |
|---|---|
| The gateway does not merge the sample that a vote names | The summary may have gone before the vote is heard. |
| The vote carries its value | It changes the radio protocol, and lengthens every vote for a rare case. |

## A skipped break kept a vote

**Showed.** Three of 200 starved simulations failed `no-false-miss`. In the two that were traced, a sensor had voted on `true`, read `false` and `true` again, and the `false` reached the log only as a summary. The rule saw two matches, and recorded the first as missed.
Its firing went on with a new vote, and the commit named the reading from before the break.

**Cause.** `VoteCounter` held only the newest reading against the bound lines. **Mended.** A summary's least and greatest break parts and claims as a logged reading does.
