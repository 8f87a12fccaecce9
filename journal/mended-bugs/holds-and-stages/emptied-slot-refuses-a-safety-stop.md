# An emptied BACnet slot refuses a safety stop

**Found by.** `rouse soak --bacnet`, at the seeds 84001510 and 84002097.

**Showed.** Somebody wrote to the slot of a `manual` hold and emptied it again, between two polls. The fan showed `override`, and refused a smoke rule until it was handed back, though no other writer had it.

**Cause.** A lost command was written again only if all of Rouse's slots were empty. Here the base value's slot showed, and passed for another writer's.

**Fix.** A reading of a lower slot of Rouse's own counts as an emptied slot too.

**Cost.** Emptying the slot of a hold does not take an output from Rouse. A higher slot does.

**Test.** `FailedRequestsTest.aHoldWhoseSlotSomebodyEmptiesIsWrittenAgainAndTheFanTakesASafetyStop`.
