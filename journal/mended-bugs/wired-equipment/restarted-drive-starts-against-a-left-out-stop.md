# A restarted drive was started against a left-out stop

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A drive that stood still was written 80 after a `safety` put of 0 had committed and latched. Out of service, it kept running.

**Cause.** A lease withheld a lost command only if a left-out command had ended a hold.

**Fix.** A lease withholds any lost command that is not the committed value, unless an interlock stops the catch-up. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** Such an output is written nothing while it is out of service.

**Tests.** `WiredInterlockTest#aPumpThatRestartsIsNotStartedAgainstALeftOutStop`.
