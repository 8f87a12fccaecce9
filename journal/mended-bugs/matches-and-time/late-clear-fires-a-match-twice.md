# An end from before a firing made its match fire twice

**Found by.** A tester of the rules, on real processes.

**Showed.** A detector of an `rd any` cleared unheard. The rule then fired for another, and the first took that match over, still unheard. When its backlog came, the rule fired again (P25).

**Cause.** The old `false` ended the match in the bags. The `true` after it had to show that the lines had held since that `false`, which is before the match began.
Without the `true`, the match that had fired could be recorded as `missed`.

**Fix.** The lines need only have held since the firing began, which its mark now says. The match that has that moment in it counts as on record.

**Cost.** The field of [short-outage-hides-the-next-fire](short-outage-hides-the-next-fire.md).

**Test.** `LateReadingsTest.anEndFromBeforeTheFiringIsNotThatOfItsMatch`.
