# An open alarm read "Acknowledged" or "Gone"

**How it showed.** With two coordinators stopped, Acknowledge changed to "Acknowledged". An alarm under the pointer read "Gone" after a search for something else, and a released hold read "in force".

**Cause.** A row that is kept under the pointer showed its last state, or a guess from what the tab had asked for.

**Fix.** "Acknowledged" needs the cluster's answer. With no leader the row says "Unknown". A new search drops kept rows, and a kept hold or lock says "no longer listed".

**Test.** Three tests in `test_console_states`, each seen to fail on the old files.

**Cost.** None.

A tab also remembered for ever which ids it had acknowledged. Now that a restore opens an alarm again under its id, its button did nothing there. The tab forgets after 5 s.
