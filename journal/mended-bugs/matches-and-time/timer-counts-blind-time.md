# Timers counted time that nobody saw

**Showed.** A broken sensor counted under `none`. A dead one's last reading carried an `rd any` until another fitted.

**Cause.** Only a boot counted as a gap.

**Fix.** The return of a reading is a gap of its point. A firing reads the alternative on which the timer rests, and if that fails the timer starts from when a sound one began to fit.

**Cost.** A timer starts again if its older alternative dies before it is due, unless that was heard after the other began to fit.

**Tests.** `BlindTimeTest`.
