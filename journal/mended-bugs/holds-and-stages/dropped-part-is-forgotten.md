# A dropped part could show `applied` again

**Showed.** By reading: a shard remembered only its last 20,000 commits with a dropped or superseded part, but keeps a key's answer for 11 minutes. About 30 such commits a second outrun that.

**Fix.** Those beyond the newest 20,000 are forgotten only after a key's life has passed.

**Cost.** Up to 22 minutes of such commits are kept beyond the 20,000.

**Test.** `UnappliedPartsTest`.
