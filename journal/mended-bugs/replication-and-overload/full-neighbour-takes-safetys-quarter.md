# A neighbour took `safety`'s quarter of the heap

**Found by** a trial of 0.5.0 on real processes.

**Showed.** One building's bags were full. Another then stored a third as much, within its own share, and the first one's smoke rule could store nothing.

**Cause.** The reserve was a discount on the building's own bytes, against a total that its neighbours may always add to.

**Fix.** `SafetyReserve` serves the bags and both ends of a parcel, and neighbours count only beyond their equal parts. See [the decision](../../decisions/holds-and-stages/room-for-owed-work.md).

**Cost.** None.

**Tests.** `HeapLimitsTest#aNeighboursOwnPartTakesNothingFromSafety`.
