# A failover could end a long hold early

A device was off for a while, began a long hold, and lost power again before it had said so. Its kept samples cannot tell how long it was off, so the hold must count from its acknowledgement.
`DeviceState.looselyDated` said so, but was left out of a new leader's copy. A leader that took over between the two samples dated the hold from before the outage.

The scenario `long-hold-reported-late` [showed it](../../decisions/testing/two-checks-of-the-shard.md): a hold of 65 s ended after 37.5 s.

The flag is now copied, and stored from cluster version 6, with `lateByUs` beside it. A snapshot without it counts as loosely dated, so the hold lasts longer and not shorter.
