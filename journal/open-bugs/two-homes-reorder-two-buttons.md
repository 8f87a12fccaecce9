# Two buttons whose rules have different homes can be reordered

**How it shows.** With starved coordinators, a start in one building commits after a later stop in another, and the pump runs on.

**Found by.** Reading, while the order of two buttons within one home was being mended.

**Cause.** A home orders only its own rules' events, and knows nothing of another home's waiting firings.

**Tried.** Such rivals now run in their output's building if only their buttons lie outside it. A rule that also uses its own building's bags, alarms or health stays there, since from afar it would lock sensors, lose sight of holds or raise its alarm elsewhere. `rouse check` warns of those.

**Next.** The output's shard could order firings by their events' dates, if each home told it of the oldest event that it has waiting for that output.

**Test.** `RivalEventsTest#twoButtonsKeepTheirOrderThoughOnesRuleMustRunInAnotherBuilding`.
