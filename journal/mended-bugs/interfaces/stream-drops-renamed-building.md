# A resumed stream left out a building that had been renamed

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A reader that was away while a building was renamed never got that building's last outcomes, and was told of no gap. A look-up of a key that had just committed there said that it was safe to send again.

**Cause.** Both asked only the buildings of the present site.

**Fix.** Both ask former buildings too. If a resumed id does not name one, it may have come and gone while the reader was away, or long before an id from 0.2.0. Its outcomes then count as `missed`, since sending them could repeat old ones.

**Cost.** A stream asks each former shard once a second. A look-up without a building has no answer while a former shard has no leader.

**Test.** `ReadersTest.aReaderThatResumesGetsTheLastOutcomesOfAFormerBuildingOrIsToldOfThem`, `TransactionRoutesTest.aLookUpFindsTheKeyOfABuildingThatHasBeenRenamed`.
