# A new device showed `ok` on a removed one's word

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A fan was removed, and its name later given to a unit that did not exist yet. That showed `ok` for 38 s, and a rule stopped the lag fan.

**Cause.** A shard keeps a device's counters under its name after it has left, and with them its last sample.

**Fix.** A device that is new to the site, under a name that has a sample, must join before it counts, like a replaced one. That uses a fact which 0.2.0 has.

**Cost.** None known.

**Test.** `RenamedHealthTest.aUnitThatIsYetToBeFittedIsNotHealthyForTheWordOfTheLastOfItsName`.
