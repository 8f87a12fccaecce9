# A late key let a press from during smoke through

The oracle of outputs and events found it. 0.5.0 did not have it. A key was turned and a button pressed during smoke, and both were heard only after the smoke had cleared. `discard early events` served the press.

The filter noted only whether all the other lines were met. The smoke's end did not change that, since the key still seemed off, so it left no date. The lines then counted as met since the key's date.

`ChangeDates` now keeps the date of each bag's last change that matters to its lines, and the lines count as met only since the latest of them. A reading that fits throughout is no such change.

The same mistake served a press between two readings that an `or` or an `if` ties together, if they were heard in the wrong order. Nobody has seen how the lines stood between the two, so a press from before the later one is now discarded as of unknown standing. That is the cost: it may have been good. A press that was admitted before the late reading came is judged only by the lines as they then stand.

`EventDatesTest#aPressDuringSmokeIsEarlyThoughItsKeyIsHeardAfterTheSmokeClears`, `#aPressBetweenTwoReadingsThatAreHeardInTheWrongOrderIsEarly` and `OwedFindsTest` show it.
