# console-acts-on-what-was-not-seen

**Showed.** At 390 px, a double tap on a form's Cancel acknowledged the alarm beneath it. Acknowledge closed a raising that came after the page was drawn. A second open Shelve form replaced another operator's shelving.

**Cause.** The guard against moved buttons watched only refreshes, and orders about alarms named only an id.

**Fix.** A tap is ignored if it hits a button that was covered or absent at a tap on the same spot in the second before (`presses.js`). That takes in forms, outcomes, the menu and links alike.
Alarms and shelvings have stamps. An order sends the one that was shown, and the leader compares it in the turn in which it logs the change.

| passed over | why |
|---|---|
| Ignore every press for a second after a form closes | It leaves the other things that uncover a button, and stops a quick hand elsewhere on the page. |
| The alarm's count as its stamp | Each new reading of one cause adds to it, so a drifting temperature could never be acknowledged. The stamp is the time at which the cause last began. |
| The console looks again before it sends | A raising can come between the look and the order. |

**Limits.** An order without `shown`, as from `rouse alarms`, acts on whatever stands. A leader of 0.4.1 compares nothing.

**Test.** Three in `checks/demo/test_console_seen.py`, in Chromium, which fail with 0.4.1's servers and the earlier console. `ShownAlarmTest`.
