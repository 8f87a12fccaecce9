# A zone's number that is compared by size hides under another's alarm

**Found by.** An independent test, on real processes. It is what [the fix for numbered rooms](numbered-room-hides-under-another.md) leaves.

**Shows.** With `rd h/panel ("zone", ?zone > 0)`, a leak in zone 2 joins the acknowledged alarm of zone 1, and notifies no one. So does `rd h/calls ("call", ?bed in 1..20)`.

**Cause.** The rule has the same form as one on a temperature, whose next reading must notify no one. A fix needs a way for the site to say which it is, or must notify at each reading. `?zone != 0` avoids it.

**First fix.** `> 0`, `>= 1` and a range from 1 set no threshold. In a store bag's pattern they now make a name. On a device they are a mistake until the site says which it means, by `!= 0` or by a `unit`. A stored site only warns, and keeps the bug until it is edited. Taking them for names on a device too was passed over: a freezer's `?temp > 0` would open an alarm at each degree.

**Cost.** A count in a store bag that is tested with `> 0` in its pattern now opens an alarm for each value, without a warning. In an independent test six values called people six times, and once on 0.4.0. `if ?count > 0` keeps them one alarm.

**That left** a name under any other comparison, such as `?zone < 100`.

**Fix.** Only [a declared number measures](../../decisions/alarms-and-records/alarm-names.md). An undeclared one is no longer a mistake: it is a name that cannot flood, and `check` gives the word to write.

**Tests.** `AlarmNamesTest`, `SiteLoaderTest.anUndeclaredNumberInAnAlarmGetsAWarningWithTheWordsToWrite`, and the case of this name with its variant `threshold`.
The case `shelved-alarm-calls-with-a-new-reading` now says `measured`, since a shelving no longer covers another undeclared number.
