# A write that got no answer kept a timed hold on another point

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A drive neither made nor answered a write to one coil, and answered all else. A hold of 10 s on its speed still stood 36 s after its end.

**Cause.** The end of a hold passed only a write that had been refused with an exception.

**Fix.** It also passes one that has gone unanswered three times, each after a survey that was answered.
By reading, an end that was itself refused once was never tried again behind a write that stayed refused. Now they take turns.

The first version brought [two](modbus-hold-end-starts-an-overridden-fan.md) [bugs](modbus-pump-starts-after-its-valve-has-closed.md).

**Cost.** Each try takes a second, so the end may come that much late, or three seconds after the first try.

**Test.** `HoldsOnFaultyEquipmentTest`.
