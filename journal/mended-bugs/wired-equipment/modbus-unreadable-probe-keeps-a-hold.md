# A sensor that could not be read kept a timed hold

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** One input register of a heater began to answer with exception 04. A hold of 10 s still stood 36 s after its end. So would a committed write have waited.

**Cause.** A write waits for a survey that has found no override, and a survey ended at its first exception.

**Fix.** When a survey is refused, the actuators are read alone. That shows any override, so the writes go on. The device stays `fault`, gives no `ok`, and reports no reading.

**Left as it was.** Nothing is written while an actuator cannot be read, since it may be overridden, or while a read gets no answer at all. The device is then `fault` or `silent`, with an alarm.

**Cost.** More requests to equipment that refuses a read.

**Test.** `HoldsOnFaultyEquipmentTest`, its last three.
