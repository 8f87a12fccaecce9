# Half of a value stayed in a drive

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** A drive with only function 6 lost the second word of a change from 60 to 70. It stayed at 125.536, above its `max`, as an `override`. A gateway that died between the words did the same.

**Cause.** Only whole values were in doubt, so the gateway took its own half for another writer's. The first half of the float 70.3 is 70, which could also pass for rounding.

**Fix.** A reading with the first words of a write that is in doubt or owed, and the last words of what stood, is the gateway's own, and the write is made again. That is asked before any tolerance. A later word that is refused shows `fault`.

The halves are worked out from the values that are on disk already. Storing them would have missed the end of a hold, which waits for no disk. Writing the words in whichever order keeps the half in range was passed over, since some drives take the value at its last word.

**Cost.** A person who sets exactly such a half while a write is owed is written over. The half stands until the write is repeated, which is a time-out later.

**Test.** `FailedRequestsTest.aModbusCommandStandsWholeIfAndOnlyIfItCommitted` fails each request of a transaction in five ways, and restarts the gateway at each, for ten codings and values.
