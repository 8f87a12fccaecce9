# A faulty detector hid the next fire

**Found by** a trial of 0.5.0 on real processes.

**Showed.** A Modbus detector tripped and then refused every read. After a reset, smoke at a second detector fired nothing, and nothing was recorded.

**Cause.** Its gateway still spoke for it, so its watermark went on, and vouched for its last reading.

**Fix.** [One place says how far a sensor counts](../../decisions/rules/disbelieved-sensors.md). The watermark of a faulty or overridden device stands still, and its return is a gap.

**Cost.** A `safety` rule whose sensor recovers during a match fires again, marked `may_be_repeat`, as after a power cut. A `when for` begins again.

**Test.** `DisbelievedSensorTest`, in both buildings. 23 of its 24 cases fail without the fix.
