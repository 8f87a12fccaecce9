# Two units that swapped ids across buildings both stopped working

**Showed.** Both showed `ok`.

**Cause.** A name with another address in the same cell was taken to have the same unit.

**Fix.** Another address is another unit, which has to join, with the counters that its former building hands over.

**Cost.** Both join again.

**Tests.** `UnitsTest`.
