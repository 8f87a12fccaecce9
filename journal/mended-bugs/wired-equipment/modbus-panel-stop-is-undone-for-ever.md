# Behind an ignored write, each stop at the panel was undone

**Found by.** A tester of the clients and connectors, on real processes. Release 0.2.0 left the fan stopped.

**Showed.** A part started a fan and set its speed, and the drive neither made nor answered the second write. The fan was stopped at its panel three times. Each time it ran again within 3 s, with health `ok`.

**Cause.** Any request without an answer was taken for a possible restart, so each try sent the part's earlier lines again.

**Fix.** One unanswered write sends nothing again, and nor does silence once a write has been ignored three times. A line that was seen and then shows something else is an override.

**Cost.** A drive that loses a line in a restart at such a time shows `override`, and is not written again.

**Test.** `HoldsOnFaultyEquipmentTest.aStopAtThePanelIsNotUndoneWhileALaterLineIsIgnored` and `aStopAtThePanelIsNotUndoneIfTheDriveFallsSilentWhileALineIsIgnored`.
