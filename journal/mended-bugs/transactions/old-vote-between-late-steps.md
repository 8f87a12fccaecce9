# An old vote made the leader's loop spin

**Showed.** With late lines at home, abroad and at home again, and slow disks, the leader spun in one task for ever.

**Cause.** The home asked its own branch to renew a vote by repeating its last request. That was only to bind, which renews nothing and is answered at once.

**Fix.** A branch between two late steps is not asked. Its last step renews its votes, and the home judges them again before it decides. Asking it to vote at once would have sealed bags that it has yet to finish with.

**Cost.** In that rare case a counter is held while the sensor is asked.

**Tests.** `LateDecisionTest`.
