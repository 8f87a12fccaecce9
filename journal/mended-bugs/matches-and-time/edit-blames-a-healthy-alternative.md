# An edit's record blamed a healthy sensor

**Found by** `soak --rooms` seed 84100487, which failed `honest-doubt`.

**Showed.** A disabled `safety` rule on two alternatives was edited while both held. Its record said that a match may have been missed while the first sensor went unheard. That sensor was sound.

**Cause.** An edit cuts the rule's questions short. One of the two verdicts on a takeover allowed for that, and the other named every sensor that had yet to answer.

**Fix.** Both verdicts now share one method of `MissRecorder`, which names only devices that are known to be out of touch. It costs nothing.

**Test.** `PausedTimersTest#anEditBlamesNoHealthySensorThatWasYetToBeAsked`, which failed before.
