# An interlock could be removed without `--disarm`

**Found by.** An independent test of edits to a running site.

**Showed.** An edit marked one of two pumps out of service and deleted their interlock. The other pump then ran against a closed valve.

**Cause.** The guard excused a missing interlock if any of its devices was out of service. It also took any interlock with the same name, or with the same devices, for the old one.

**Fix.** `WeakenedInterlocks` compares meanings. Each way to meet the old lines, with one device in service for each and a value from each stretch between the conditions' edges, must meet all lines of some new interlock that exempts no further rule. So an interlock may be renamed, split or tightened freely. Comparing only the sets of outputs was passed over, since a looser threshold guards less too.

**Cost.** A looser threshold, a further line or a new `exempt` now needs `--disarm`. An interlock that takes over 10,000 cases to compare counts as weakened.

**Tests.** `WeakenedInterlockTest`.
