# A modulating output refused a safety stop

**Found by.** An independent test of the fixes to equipment, on real processes with mock equipment.

**Showed.** A controller without ReadPropertyMultiple moved a fan at slot 16 between any two readings of its array. The fan showed `fault`, and a `safety` hold aborted. 0.4.0 stops the fan.

**Cause.** The fix for [a failed probe](bacnet-failed-sensor-value-passes-as-good.md) demanded the very same priority array before and after the present value.

**Fix.** For an analog output, the flags, the set of filled slots and the values in Rouse's own slots must stay the same. Other slots' values decide nothing.

**Cost.** None. A program that modulates one of Rouse's own slots that fast still makes the device `fault`.

**Test.** `FailedRequestsTest.anOutputThatSomebodyElseModulatesTakesASafetyStop`, and the case of this name in `checks/bugs`.
