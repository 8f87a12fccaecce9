# A timeline keeps true times across an edit

**Problem.** An edited rule's timeline began at the edit. A reading from before that was put just after it, a microsecond behind the last, with its own time in a side table that was not logged.
Four bugs came of this: [one](../../mended-bugs/matches-and-time/edit-shuffles-late-readings.md), [two](../../mended-bugs/matches-and-time/lasting-match-forgets-its-edit.md), [three](../../mended-bugs/matches-and-time/edit-lines-up-two-late-sensors.md) and [four](../../mended-bugs/matches-and-time/failover-forgets-a-match-from-before-an-edit.md).

| option | result |
|---|---|
| Log the side table | Mends only the failover. Two sensors are still lined up by their counts of steps. |
| Sort the squeezed steps by their own times | By reading: a later arrival would have to move steps that name settled matches. |
| Hand the old text's steps to the new | By reading: the lines differ, and a new rule has no old text. |
| **Begin the steps as a new leader does, and let the edit bound only the timer** | Chosen. |

**The design.** A new leader without a logged past already presumes that each line stood for ever, and knows from when that is sure. An edited rule now begins in the same way.
Every reading goes where it belongs. `MatchTimeline.timedFromUs` keeps a `when for` from counting time before the edit, and a match that lasted its time only with that is `may_have_missed`.
A timed rule on one bag logs its past for as long as the edit can matter. A rule that was only renamed or moved brings its mark, and keeps its timer.

The squeeze, `hasLostItsPlace` and the side table are gone. The table also held the own time of a step that follows a guessed one. That is now a logged field of the step, so a failover keeps it too.

**Check.** `soak --rooms`, seeds 1 to 1,500: every promise held before and after, with 10,937 commits both times, and 4,481 and 4,479 aborts.

**A wrong guess.** That sweep was taken to show that the records' doubts were right too. `HiddenMatchesTest` showed otherwise: a match that rests on how a healthy line stood before the edit named that line as unheard.
It now names the line that came late. A match that goes on past the edit is sure from there.
