# An ignored write passes for rounding

**Found by.** The seeded simulation of wired equipment.

**Showed.** A drive at 20.0 acknowledges 20.3 and ignores it. The part is `applied`, while `rouse rd` says that the equipment stands at 20.

**Cause.** The reading is within the default tolerance of 2%.

**Still open.** A drive that keeps whole numbers gives the same answers to the same requests, and must not be locked out, as [it once was](bug-small-rounding-locks-equipment-out.md). Writing again would tell them apart only if the drive had stopped ignoring writes by then, and would keep every rounding drive from voting for 2 s more. A `tolerance` of 0 says that a point does not round.
A write that is refused or lost [no longer passes](bug-modbus-refused-step-is-applied.md).

**Test.** `ModbusLimitsTest.aSmallChangeThatADriveAcceptsAndIgnoresIsNotApplied` is expected to fail.
