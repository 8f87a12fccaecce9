# A long list discarded good badges

A trial of 0.5.0 on real processes found it. With over 512 badges on a list that never changed, 8 to 13 of 40 good ones were discarded.

A sight of the other lines was a copy of their tuples. Past 512 it was unknown, and each review added one. More than 64 changes of a reading had the same effect.

Lines that need no value of the event are now remembered only as met or not. A list of over 16 tuples is not copied, but worked out by undoing the writes since. The cap is 1,024 changes before an event is heard, and past it the discard says so and raises `missed`.

`EventDatesTest#aLongListDiscardsNoBadgeThatIsOnIt`, `#aLongListRemembersWhoWasMissing` and `#aRestlessReadingThatAlwaysFitsDiscardsNothing` show it. The design is in [the dates and order of events](../../decisions/rules/dates-and-order-of-events.md).
