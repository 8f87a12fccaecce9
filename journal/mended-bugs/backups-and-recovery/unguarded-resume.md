# A resume could pass over an interlock

**Found by.** A reading of the manual against the promises.

**Showed.** Two interlocks crossed, so that after a restore a fan waited for its lamp and the lamp for the fan. The lamp went out while the fan ran.

**Cause.** `JoinOrder` broke such a cycle by admitting the first to ask, with the alarm `unguarded`.

**Fix.** All of them wait, and raise `waiting`. A command that is safe in every interlock of one of them lets it join, and the rest follow. A device that `compare` found to agree with the store waits for nobody, so a cycle needs two that differ or are unheard.
Choosing a safe value for the operator was passed over: it is a command that nobody gave.

**Cost.** Such devices are out of service until a person acts. That includes two that are replaced at the same moment. Where no value is safe, an interlock has to be disarmed.

**Tests.** The three cases of `InterlockEditsTest` with crossed interlocks.
