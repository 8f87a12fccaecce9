# In a new cluster, a key's pending part showed `applied`

**Found by.** The review of the fixes to parts' states.

**Showed.** A backup is taken while a part is pending, and restored into empty coordinators. A look-up of the key said `applied` before the device had joined.

**Cause.** The backup had the commit's effect in the device's bag, and the key's decision, but no pending part. A part that is not pending counts as applied.

**Rejected.** Making the part pending again. The new cluster has told the device a floor above its number by then, so an acknowledgement would prove nothing.
And calling it `dropped` everywhere would be wrong in a running cluster that has applied it since.

**Fix.** Each saved answer names the devices, in any building, that had yet to apply their parts at the backup's moment. A shard that does not know the key logs those as `dropped`,
which says that the device may or may not have acted. A running cluster says the same of a part that is pending at a restore. A shard that knows the key keeps its own account.

**Cost.** A field in the backup. Such a part stays `dropped` although the device takes the saved value at `resume`, and raises no alarm; `compare` shows the output.

**Tests.** `RestoredPartsTest`.
