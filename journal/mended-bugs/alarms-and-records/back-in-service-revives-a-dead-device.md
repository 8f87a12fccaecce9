# A dead device that came back into service showed `ok`

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A `silent` fan was marked `out_of_service`, the leader changed, and the mark was taken away. The fan showed `ok` for 40 s, and a rule stopped the lag fan.

**Cause.** The mark replaced the only logged trace of the silence, so the new leader went by the last sample.

**Fix.** The state keeps that the device was silent when it was marked, until a sample of it is logged. It then comes back as `silent`, until it is heard.

**Cost.** A flag in snapshots, from cluster version 3. A backup does not hold it, but every device must join again after a restore.

**Test.** `RenamedHealthTest.aDeviceThatIsBackInServiceIsSilentUnlessItWasHeardMeanwhile`.
