# A room that is known by a number hides under another's alarm (open)

**Found by.** An independent test of alarms, on real processes. Release 0.4.0 has it too.

**Showed.** With `rd h/calls (?bed)` and `alarm "call from bed", ?bed`, bed 1's alarm was acknowledged. Bed 2's call became its `latest_text`, and called nobody.

**Cause.** Texts of one match that differ only in numbers are one alarm, so that each new reading calls nobody. Nothing tells a number that names from one that measures.

**Fix.** None has been tried. The plan could mark the fields that come from sensors' readings, and all others would be names. That would also mend [the shelf](bug-shelved-alarm-calls-with-a-new-reading.md). Until then, name rooms by strings.

**Test.** The case `numbered-room-hides-under-another`, which is expected to fail.
