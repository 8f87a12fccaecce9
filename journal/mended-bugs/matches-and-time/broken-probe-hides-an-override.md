# A broken probe hides an override

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** While one of an air handler's sensors was broken, an operator stopped its fan. No alarm said so.

**Cause.** Alarms followed the device's one word of health, in which `fault` comes first.

**Fix.** Beside a probe's `fault`, the device raises `override` or `low-battery` by what it says of itself.

**Tests.** The case of this name, and `AlarmCauseTest.aBrokenProbeHidesNothingThatItsDeviceSaysOfItself`.
