# A test killed the gateway in the middle of a retry

**How it showed.** `test_modbus` once waited in vain for a restarted gateway to say that its drive refused a write. The logs were lost.

**Cause.** The gateway tries a refused start again twice a second, and notes each try on disk until it is answered. Killed during one, it cannot know whether the start arrived. By default it then shows `override` and writes nothing, as the manual says.
The test killed it at any moment, and expected another try.

**Evidence.** Killing it just after a refusal did not show this. With a drive that takes 150 ms to refuse, and a kill in that time, the old test failed in the same way and the new one passed.

**Fix.** The test's point has `in_doubt=write`, so only one result is right whenever the kill comes. Its assertions are unchanged. It no longer tries the default, which `DoubtfulWritesTest` does in simulation.
Accepting either result was passed over as weaker.
