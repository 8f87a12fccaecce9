# `plan` hid the firings that follow an upgrade

**Found by.** An independent test of upgrades.

**Showed.** After an upgrade from 0.3.0, `plan` said that nothing differed, and `apply` started stopped fans.

**Cause.** `plan` compiled the files in force with the new release. The catalog compares with the plans that the old one had compiled.

**Fix.** `plan`, `--building` and `replay` fetch the catalog's plans and address book, and start from those. A coordinator of 0.4.0 cannot give them. While one leads the catalog, it compiles as before and the old comparison stands. If the catalog's leader is newer than the coordinator that is asked, the command refuses and names the leader.

**Cost.** A new route of the API, and the transfer of all plans for each `plan`.

**Tests.** `UpgradedPlanTest`.
