# A brief hold that a power cut had ended stayed listed

**Found** by an independent test on real processes. The hold went on aborting transactions after its fan had fallen back.

**Cause.** At a boot the shard keeps the brief holds of unacknowledged parts, which may not have begun. The device did not say that one had.

**Fix.** A device reports each hold that a boot ends. Dropping them all at the shard was passed over, since one that begins after the boot would then go unlisted.

**Cost.** A sample for each such hold. It needs new firmware, and room in the device's backlog.

**Tests.** `HoldThroughPowerCutTest`, and `checks/bugs/run ended-brief-hold-stays-listed-and-blocks`.
