# A hand-back outlasts a silence, and undoes a later change at the panel

**Found by.** `rouse soak --wired`, at the seed 103, under a trial of another fix.

**Showed.** A drive was handed back just after it had stopped answering. Seven seconds later a person set its speed. When it answered again, the gateway wrote over that.

**Cause.** A hand-back is dropped for silent equipment, but silence takes two time-outs to show.

**Fix.** A hand-back waits for the next reading, and is dropped if the equipment falls silent first.

**Cost.** One more reading before a hand-back.

**Test.** `TakingBackTest.aHandBackAsTheDriveFallsSilentUndoesNoLaterStop`.
