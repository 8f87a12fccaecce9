# A reading that is heard late admits an early press

**How it shows.** A rule needs a key and no smoke. While its panel is jammed for 3 s, the key is turned, the button is pressed, and then the smoke clears. The press is served. A hold in place of the smoke does the same.

**Found by.** Seed 168 of `rouse soak --owed`. The tests pass on 0.5.0.

**Cause.** Not traced. The lines seem to count as met from the date of the last change that was heard, the key's, and not from the latest date of any line.

**Test.** `OwedFindsTest#aPressDuringSmokeIsEarlyThoughItsKeyIsHeardAfterTheSmokeClears` and `#aPressDuringAHoldIsEarlyThoughItsKeyIsHeardAfterTheRelease`.
