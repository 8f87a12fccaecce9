# A `when for` with a second line missed a match in silence

**Found by.** A tester of the core, on real processes.

**Showed.** Smoke lasted 20 s while its gateway was down. A `safety` rule with `when for 5s` and one more line, on a store bag, the clock or another sensor, left no record and no alarm.

**Cause.** A match was dated by the latest change of any bag that the rule watches, whether or not that had to do with the match. A bag with no change on record, such as another building's, counted as changed just now.

**Fix.** A fact that reports something late (a sample, an expiry, a minute, another building's sample) is recorded with the time at which it happened. A match begins and ends at the times of the changes that begin and end it.
`Hindsight` now follows the lines of every `when for` on several bags, and says whether they all held for long enough in between.

**What failed.** Bounding every match by its rule's installation failed `MissedTest`, whose samples are older than the first site. The bound now holds for rules that an edit adds.

**Cost.** A `when for` on several bags that has an event line, or no device, now logs its lines' changes too.

**Test.** `TimedMissTest`, of which ten cases failed before.
