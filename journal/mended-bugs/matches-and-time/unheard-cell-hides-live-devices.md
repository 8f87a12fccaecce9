# An unheard cell hides the alarms of its live devices

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** A Modbus bridge with six meters died. A smoke detector in the same cell then broke, and raised neither `fault` nor `safety` until the meters returned.

**Cause.** `DeviceAlarms` let `unheard` stand for every device of the cell.

**Fix.** It stands only for the silent ones.

**Tests.** The case of this name, and `UnheardCellTest`.
