# Boards with new keys and old flash never joined

**Showed.** An hour later they were still silent, and their cell was halted.

**Cause.** The stamp in flash covered the cell's key, but neither the hardware id nor the device's key. So the board went on with its former address and counters.

**Fix.** The stamp covers both. An older stamp is accepted, so that an upgrade keeps its flash, and is replaced at the first boot.

**Cost.** One flash write at that boot. A board that gets new firmware and new keys in one step still needs its flash erased.

**Tests.** `UnitsTest`, `EditsUnderFaultsTest`.
