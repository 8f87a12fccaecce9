# After the catalog was forced, the next `apply` swapped two devices

**Found by.** A tester of the operators' procedures.

**Showed.** Two fans were added, one after the other, while the catalog's later survivor was down. It was forced, and the newest files were applied. Commands and holds for each fan then went to the other (P2, P8, P47, P82).

**Cause.** The forced catalog had the address book and the plans of its last site, and gave the lost versions' addresses out again, in the order of the names. A lost `rouse replace` was undone likewise.

**Fix.** The first `apply` after a forcing asks every shard for the plan that it runs (`RunningPlans`), and starts from those: for addresses, units and keepers, and for the holds that the change would strand.
It also skips 1,024 addresses in each cell, as a restore does, for devices that came and went (`LostAddresses`).

**Cost.** That `apply` is refused while a building has no leader, or one on 0.2.0.

**Not covered.** If a building's own log lost those versions too, nothing knows its newer devices. Wipe them, as after a restore.

**Tests.** `ForcedRecoveryTest`.
