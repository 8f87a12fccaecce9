# Making a point `momentary` ended its latch

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A waiting `normal` rule opened a latched gas valve as soon as the edit was applied.

**Cause.** `apply` compared only role and type. `--abandon-holds` waived even that.

**Fix.** `apply` refuses to make a latched point `momentary`, and no flag waives the loss of a latch on a device that stays. With a left-out command it refuses unless `--abandon-holds` is given.

**Cost.** A dead device's latch is reset first with `if able`. `rouse latches` no longer lists one that such a put has reset.

**Tests.** `OwedThroughEditsTest#anEditThatWouldEndALatchIsRefused`, `#anEditThatWouldLoseALeftOutCommandIsRefused`.
