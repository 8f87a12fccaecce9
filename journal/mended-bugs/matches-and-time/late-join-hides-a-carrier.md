# An alternative that joined late after a pause made an unmarked repeat

**Found by** `soak --rooms` seed 96201339, which failed `once-a-match`. The product was wrong.

**Shows.** One detector of an `or` rule has no power when its building is paused and resumed. The rule fires for another detector.
Smoke reaches the dead one, and the others clear. It then boots and shows the smoke. The rule fires again without `may_be_repeat`.

**Cause.** A device that joins again after a pause tells only what it shows then, so its gap is `UNFOLLOWED`, even if it was without power too.
`AmbiguousMatches.mayHaveBridged` let only an unheard or a `BLIND` line bridge two matches. Once the detector had joined, it was neither, and its old reading passed for seen.

**Fix.** An unfollowed gap can bridge too. The first try counted only the gap, and the seed still failed: the instant between the join and the first reading shows the old value. That counts too now, as it does after a boot.

**Cost.** A real second match is marked `may_be_repeat` if an alternative had yet to join again throughout the break. Rouse cannot tell the two apart.

**Test.** `PausedTimersTest#aMatchThatAnAlternativeMayHaveCarriedBeforeItJoinedAgainHasNoUnmarkedRepeat`, which failed before.
