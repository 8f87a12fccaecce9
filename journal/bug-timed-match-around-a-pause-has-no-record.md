# A timed match around a pause can end with no record

**Open.** `OpenSeedsTest` plays the seeds. They are the three of 4,000 `soak --rooms` seeds from 71000001 that
failed after [the silent misses](bug-rooms-silent-miss.md) were mended. They failed before that too. Each fails `no-silent-miss`
for a `when for` rule in a building that was paused.

| Seed | What the record shows |
|---|---|
| 71000890 | A `safety` rule's timer was running when the building was paused and all coordinators went down. An alternative sensor died. The rule has a `blocked` alarm, and no attempt for that match. |
| 71001410 | A `safety` rule came due in the pause, was edited at the resume, and lost its tuple 0.3 s later. It has a `blocked` alarm, and no attempt. |
| 71002787 | A sensor was wiped in the pause. A match of 16 s ended 16 s after the resume, with no attempt. |

Only the second is traced. The new text inherits the old one's debt, but `MissRecorder` keeps that in memory alone. The resume
starts the rule again from the log, so the debt is lost, and the match seems too short to have been due. By reading, a failover
would lose it too. The debt must be logged with the rule's mark. A first guess, that the new text found no match at its first
review, was wrong.
