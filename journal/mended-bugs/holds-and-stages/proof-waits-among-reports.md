# A proof or a request waited among an overloaded leader's reports

**Symptom.** A `safety` transaction started a fan, and waited 10 s for its airflow. The sensor showed it after 2 s, and the leader had the report.
Rouse took the way out all the same, and raised `unproven` with "it did not show". Likewise a `safety` request with `rd airflow ("flow", > 5)` aborted with `nok`
after 10 s, although the sensor had shown 9 for 15 s.

**Cause.** A wait goes by logged readings, and asks its sensor only once one fits. An overloaded leader keeps a report unlogged for up to 20 s,
unless the plan says that it feeds a `safety` rule or an alarm. The plan knows of no client's proof, and lets those of lesser rules wait.
A request that finds no match in the log asks no device either.

**Fix.** `ReportGate` keeps no report of a device from which a commit has yet to get a proof, and reads one that was waiting already within about a beat.
Letting every proof's sensor pass by the plan would have missed the clients. The gateway may still gather such a report for 0.9 s.
A request that finds no match has the waiting reports of its devices read (`Reachability.catchUp`), at each look.

**Test.** `ProofTest.aProofDoesNotWaitAmongTheReportsOfAnOverloadedLeader`, whose four cases all failed before, and `WaitingReportsTest`.
