# In a new cluster, a key's pending part shows `applied` (open)

**Showed.** A backup is taken while a part is pending, and restored into empty coordinators. A look-up of the key, which is kept for 11 minutes, says `applied` before the device has joined.

**Cause.** The backup has the commit's effect in the device's bag, and the key's decision, but no pending part. A part that is not pending counts as applied.

**Not fixed.** The part would have to be pending again, in whichever building it is, with its home waiting for word of it. Calling it `dropped` would be wrong in a running cluster that has applied it since. There was no time for the first.

**Test.** `RestoredPartsTest`, as an expected failure.
