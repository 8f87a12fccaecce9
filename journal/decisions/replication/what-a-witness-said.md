# What a witness said is kept, and counts against the whole disk

**Problem.** In 0.5.0 a witness's mark was compared, by term and index, with where one building's log ended at this start. The verdict was in memory. Three scripts on real processes each had a token taken twice: after a move, in a second building, and after a restart.

| Option | Why not, or why |
|---|---|
| Write the accusation to disk, and keep the comparison | It passes the scripts. But an old disk that restarts once before its witness is heard has a later term, and is never accused. |
| Dated terms for every lone start | Terms would differ between histories, but the log forgets where its terms ended once it is compacted. |
| The witness keeps every life's mark | Gateways of 0.5.0 would not, and the disk still could not say which lives it has. |
| **The disk lists its lives** | Chosen. A mark is held exactly if its life is listed and had come that far. Witnesses need no change. |

**The rules** (`DiskPast`, `LoneLives`).
- A life is on disk before it gives out a mark, so a power cut never makes a sound disk look old. 256 are kept. Older ones count as held up to where the oldest kept one began.
- A witness is given marks only after its own were judged, and none of an accused building. So its evidence also meets the next copy of that disk.
- A loss accuses every building of which the disk is the only voter. Each is freed by its own new epoch.
- A mark bears its date, counted as epochs are. A building whose epoch is later has given that loss up, so a witness that wakes a week after the `vouch` stops nothing. A wrong clock costs one more `vouch` for each lost life.
- No building leads until every log on the disk has been read and judged.

**A wrong guess.** A witness heard after the building has moved on might pause it where it now is. But the same word comes when the move was made from the latest disk and the old one returned afterwards, and then the new members lack nothing. So a log is judged only while it has one voter.

**A mistake on the way.** The voters were first read as the member was made, before it had taken up the changes in its log. A building that had moved to its coordinator was then not judged. A test of a building in the data centres showed it.

**What is left.** A mark of 0.5.0 has no listed life, and is compared as before, though the verdict is kept. An old disk that is moved away before any witness objects is not found out.
