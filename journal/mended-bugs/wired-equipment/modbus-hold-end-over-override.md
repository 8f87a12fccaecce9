# A hold's end, or an edit, started a stopped fan

**Showed.** A fan that had been stopped at its panel started when a hold ended, or when another point's range was edited.

**Cause.** Both reached the driver with no look at the override, and an edit threw away what was known of every register.

**Fix.** Every write waits for a survey that finds no override. The override is on disk, and what is known of a register outlasts a join or an edit that leaves its place alone.

**Cost.** A write that no commit brings waits for one more survey.

**Test.** `OverrideTest`, and `RealWiringTest.outputsThatNameTheirPlacesOutlastAnEdit`.
