# A deadline blamed the bag at which the last round was queued for a moment

**Found by.** The seeded simulation. Seed 9700679 failed `no-bag-blocked`: three attempts in 35 s ended with `deadline` on a device that nobody held.

**Cause.** No bag was blocked, and no pacing took part. A rule waited for a `safety` hold in another building, and began a round every 90 ms to look at it. When the deadline fell while such a round
had yet to bind a slot at home, the outcome said "it was waiting for other transactions" at that slot. Its other attempts rightly said `nok`, and named the hold. The rule came from an edit,
so the check did not know that those named the slot too.

**Fix.** A request to another shard that is merely on its way already left the blame with what had stopped the round before. So now does a request to bind at home, for its first 200 ms.

**Wrong guess.** One rule alone, with deadlines a millisecond apart, never showed it: a request at home is bound at once unless somebody else has the bag.

**Test.** `DeadlineReasonTest`.
