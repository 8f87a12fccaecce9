# A rebooting detector hid smoke

**Showed.** A `when for` on `rd any` never fired while another detector kept booting.

**Cause.** A boot of any watched device restarted the timer.

**Fix.** `Observation` says for each line since when it has been observed. A boot restarts only time that its own device carried. A `safety` timer that starts again three times raises `blocked`.

**Cost.** Each review of a timed rule tries its alternatives one by one.

**Tests.** `BlindTimeTest.aDetectorThatKeepsBootingDoesNotHideOneThatSeesSmoke`.
