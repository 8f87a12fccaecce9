# A device in another building kept its rule paced

**Found by.** The independent check, in its long run with seed 9103, five coordinators and every fault. It failed `rules-resume` and `recovers`.

**Showed.** A rule takes a button's event, counts at home, and commands a fan in another building. It gave way at home while the gateways were starved, and again when they came back from an outage.
Then it was "held back for 287 s" on the fan, and did not commit for twelve minutes.

**Cause.** The home watched the rival, so it excused the rounds that it had been right to try: the first three, and three more after each easing, which an outage looks like.
The fan's shard saw only that the rounds were let go, and held the wary ones against the rule. Clients had wasted a tenth of a day on the fan already, so four such rounds began a pause that no news could end.
That is what the virtual clock shows. The real run's record fits it, but does not list rounds.

**Fix.** An abort says whether the home has excused the round. The other shard then excuses it too, until the rule's own waste on one of its devices nears a tenth of a day.
The limit is needed because the home goes by what its own devices can afford: through 16 changes of leader, a fan of 0.3 µA spent 0.11 of a day with it and 0.72 without.

**Tried.** Letting the fan's shard excuse six such failures by itself, with no word from the home. That was dropped when a trace showed the home excusing three more after each outage, and the
fan's shard taking about half of the rounds for a trouble of its radio, since they ended before the fan had voted.

**Cost.** A far device can be woken in vain a few more times after each outage. An abort between shards has a new field, which is not logged. A leader of 0.2.0 ignores it, and behaves as before.

**Test.** `FarDeviceLockoutTest`. Without the fix, the rule is held back on the fan both after outages of the gateway and after changes of leader. The independent check has not been run again.

## A rival in another building

That shard excused the rounds, and the others did not hear of it, since it answers before it judges the failure. Its answer now says what it will make of the round, and the home
passes that on to every branch, its own too. The limit of a tenth of a day holds there as well. The answer's new field is not logged, and 0.2.0 ignores it.

`FarDeviceLockoutTest.aRuleIsBackOnceItsRivalInTheOtherBuildingStops` fails without that.
