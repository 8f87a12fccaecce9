# A role on part of a building was told that there are no cells

**Found by.** An independent test of the console, in a browser.

**Showed.** `operator@b01/c01` read "The site has no cells", and "0 aborted of 0".

**Cause.** Cells and waits are given only for whole buildings, and the console took an empty answer for none.

**Fix.** It says that they are not the person's to see. This costs nothing.

**Test.** `checks/demo/test_console_states.py`, for the cells.
