# An uptime that runs over passes for a restart

**Found by.** A review of `Signals`, by reading.

**Showed.** On real processes, a fan was stopped at its panel as its 16-bit uptime went from 65534 to 0. It was written 60 again.

**Cause.** Any fall of an `uptime` was a restart.

**Fix.** A fall from the last 256th of what a Modbus register holds is none. A real restart at that time shows as an override, which is the safe side.

**[Still open](unread-wrap-restarts-a-stopped-fan.md).** A counter that ran over while it went unread for longer, or while its gateway was down, reads just as after a restart, and counts as one. A `restarts` signal has no such doubt.

**Test.** The case of this name in `checks/bugs`.
