# A restore fires a rule on another building's aggregate again

**Found by** an independent test of the operator's tools, on real processes. The bug is open.

**Shows.** A rule has fired for an aggregate of another building's sensors, and a person has since stopped its fan. After `restore` and `resume`, it fires again for the same value and starts the fan. In one run of 0.4.0 it did not.

**Cause.** An aggregate has no value until its sensors have joined. `RestoreWait` keeps a fired match through that time, but knows only its own building's aggregates. So the match ends and begins again.

**Fix.** None has been tried. The copy of the bag does not say whether the value is awaited or the quorum is lost. Put a `hold` on an output that must stay as it is.

**Test.** The case of this name is expected to fail.
