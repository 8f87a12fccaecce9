# Shelved alarms were hidden from a search, and unmarked in the status

**Found by.** An independent test of the console, in a browser.

**Showed.** The console's search found only one of the alarms that a shelving covered. `rouse status` listed shelved alarms like any other.

**Cause.** A shelving's row took the text of its first alarm, and the status did not look at shelvings.

**Fix.** The row has every text, and the status adds "(shelved)". This costs nothing.

**Test.** `checks/demo/test_console_states.py`, `DailyWorkTest`.
