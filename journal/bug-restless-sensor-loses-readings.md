# A restless sensor loses readings

**Found by.** A reading of the manual against the promises.

**What goes wrong.** With no deadband, a point that changes over twice a second can fall 40 s behind and lose readings.

**Fix.** None: it is open, and no directed test shows it.
