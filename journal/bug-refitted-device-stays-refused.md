# A device that was refitted twice refuses every transaction (open)

**Found by.** A sweep of the seeded simulation.

**Showed.** In seed 9102088 two edits, within 5 s, changed one device's points, and it was wiped and installed again for each. All six probes in the next two minutes aborted with `nok`. The seed fails at 24821e2e too.

**Not traced, and no fix tried,** for lack of time. The second time, the device was installed before the site was applied. Whether the product or the simulation's upkeep left it so is not known.

**Test.** `FailingSeedsTest.aDeviceThatIsRefittedTwiceServesAgain` is the expected failure.
