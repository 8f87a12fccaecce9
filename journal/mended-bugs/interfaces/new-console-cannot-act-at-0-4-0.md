# The new console could not act at a coordinator of 0.4.0

**Found by.** An independent test of the clients, in Chromium.

**Showed.** During an upgrade, an upgraded coordinator's console went on at one that still ran 0.4.0. An override and a shelving then stayed `unknown`, however often they were sent.

**Cause.** The console sends the new headers `Rouse-Age-Ms` and `Rouse-Order`. Release 0.4.0 does not allow them from another origin, so the browser sent nothing. It also does not know the field `shown`.

**Fix.** The console reads the release of the coordinator in use from its status, and leaves all three out for 0.4.0.

**Cost.** At such a coordinator the console lacks those three guards, as that release's own console does.

**Test.** The case of this name and its variant, which both failed before.

Its case was deleted in 0.5.0, which does not run beside 0.4.0. No test runs the new console against a leader of 0.4.1.
