# A unit under a new name repeated nonces

**Showed.** It went unserved, its incarnation went back (`returning-unit-goes-back-in-incarnation`), and recorded frames moved its actuator (`old-frames-move-a-renamed-unit`).

**Cause.** Incarnations and part numbers were kept by name, while keys and the address belong to the unit.

**Fix.** A name that gets a unit which may have been served before goes on above every counter that its shard has given out (`UnitCounters`). Another building's shard must first have logged a plan without the unit, and hand over its counters (`Handovers`).

**Cost.** A unit that changes building is not served while its former building has no leader, and has the alarm `handover`.

**Tests.** `UnitsTest`, `EditsUnderFaultsTest`.
