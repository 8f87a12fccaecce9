# A loop opened a damper while its fan was stopped at the panel

An independent test with Modbus equipment found it. The fan had shown `override` for five seconds. Its last command was still the loop's value, so the loop left it out, and never looked at its health.

[The step now includes it](loop-opens-damper-with-fan-off.md), at the cost given there. It aborts with `nok` if the device is faulty, overridden or mismatched, and waits if it is silent or unreachable.
A device that has died unnoticed still passes, since only waking it could tell.

`UnchangedOutputTest#aStepWaitsForAFanThatIsKnownToBeUnfit` shows it, with trouble that begins before the step and during it.
