# A bridge that started at a site alone published no readings

**Found by.** An independent test of the connectors, on real processes.

**Showed.** With the site's line down, the broker kept a fridge at 4 that read 12, under the status `stale`.

**Cause.** The bridge read the points' units from the catalog before any reading.

**Fix.** If that fails, the readings go without units, and it tries again every ten looks.

**Cost.** Each such try holds up one look.

**Test.** `checks/bugs/run mqtt-bridge-has-no-readings-at-a-site-alone`, on real processes.
