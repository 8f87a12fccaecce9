# An import dropped alarm limits without a note

**Found by.** An independent test of the importers.

**Showed.** A fridge's `hi-limit` and `low-limit` reached no table, and the notes, which claim to list all that was left out, did not have them.

**Cause.** Only headings that resembled a missing column were noted.

**Fix.** Every filled cell that the import does not use is noted, and limits get a note of their own. Writing `alarms.csv` was passed over: EDE has no delay, deadband or severity, and does not say whether a limit is enabled.

**Cost.** Longer notes.

**Tests.** `ImportTest#everyFilledColumnThatIsLeftOutIsNoted`.
