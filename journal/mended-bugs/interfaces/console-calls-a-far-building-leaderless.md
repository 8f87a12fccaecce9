# The console calls a building beyond a cut line leaderless

**Found by** an independent test of the clients and connectors, in Chromium.

**Showed.** Health and Points marked a building `leaderless` whose rules were running at another site.

**Cause.** They looked only at whether a leader had answered.

**Fix.** They say `out-of-reach`, as Alarms does.

**Tests.** `test_a_building_beyond_a_cut_line_is_not_called_leaderless` in `checks/demo`.
