# A tap acknowledged an alarm that had just slid under it

**How it showed.** At 390 px a new alarm took the place of the one aimed at, and was acknowledged. A double-click on Next pressed Previous, and Busiest cells reordered under the pointer.

**Cause.** Rows stay put only under a pointer or the focus, and a finger gives neither before it lands.

**Fix.** `presses.js` notes what stands in each button's place. A button that has taken another's place within the last second ignores a press, and says so. Busiest cells is a steady table like the others.

**Test.** `test_console_states`: `test_on_a_phone_a_tap_does_not_acknowledge_an_alarm_that_has_just_slid_under_it`.

**Cost.** While alarms keep arriving, a press may have to be repeated.

**What failed.** The first version trusted a redraw for a new search. On a loaded machine that redraw came between two clicks in `test_console`, and the second alarm was
acknowledged. Every redraw is now watched. That test also clicked before its search had been drawn, and now waits for it.
