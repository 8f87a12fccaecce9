# An alarm that named two zones was shown to neither

**Found by.** An independent test of 0.4.0, on real processes.

**Showed.** With "smoke between h/ward-a and h/ward-b" active, each ward's role was told that no alarm was open.

**Cause.** Seeing an alarm had the same test as acting on it: the role had to cover every zone that it names.

**Fix.** One zone is enough to see it. The others' names are masked.

**Cost.** None. Acknowledging it still takes a role on all of them.

**Test.** `RouteScopesTest.anAlarmThatNamesTwoZonesIsShownToEach`.
