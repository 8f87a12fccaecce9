# A slot with more or fewer tokens passed for agreeing

**Found by.** An independent test of backups on real processes (resume-overwrites-slots-that-differ).

**Showed.** A key cabinet gained two tokens after a backup. After the restore `compare` said "Findings: 0", and `resume` erased them without `--yes`.

**Cause.** The comparison asked whether each distinct stored value was in the slot. That is inclusion, not equality.

**Fix.** A slot is asked one more question: a part that takes every stored tuple, and then needs the slot to be empty. It is never committed. The finding says how many tuples the store has.
A nearly full slot has no room to lock so large a part, and refuses it only after checking it. It is then asked the opposite, and agrees only if it says `nok` to that.

**Passed over.** A digest of the slot, as for holds. It needs new firmware, and the question above works with that of every release.

**Cost.** One more exchange for each slot that has tuples, during a comparison only. Two for a nearly full one.

**Test.** `SlotComparisonTest`.
