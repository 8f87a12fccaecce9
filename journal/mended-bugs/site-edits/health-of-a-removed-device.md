# Removing a device crashed the leader

**Showed.** A firing had read the device's health when the edit came.

**Cause.** The health tuple was removed while it was claimed.

**Fix.** An edit that removes or renames a device vacates the building's health bag too.

**Cost.** Firings that read health in that building are tried again.

**Tests.** `EditUnderWorkTest`.
