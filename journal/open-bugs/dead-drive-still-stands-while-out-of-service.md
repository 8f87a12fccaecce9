# A dead drive still stands somewhere while it is out of service

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A drive is taken out of service and switched off. The API still says that it stands at 80.

**Cause,** by reading. `ActuatorPositions.areCurrent` goes by the health that is shown, in which `out-of-service` hides `silent`.

**Test.** `WiredPlantTest#aDeadDriveStandsNowhereThoughItIsOutOfService`, expected to fail.
