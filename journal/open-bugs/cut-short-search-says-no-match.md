# A search that is cut short says that nothing matches

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A search across two buildings passes 1,024 candidates. It waits out its deadline, and says that its line could not be met, though a tuple meets it.

**Cause,** by reading. `Backtracking.next` is false both when no choice is left and when there were too many, and `CourseChoice.afterUnmet` takes both alike. `MOST_CHARS` does the same.

**Test.** `HiddenCapsTest#aSearchAcrossBuildingsThatIsCutShortSaysSo`, expected to fail.
