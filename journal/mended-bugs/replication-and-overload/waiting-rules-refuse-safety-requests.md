# Waiting rules had `safety` requests refused

**Found by** a trial of 0.5.0 on real processes.

**Showed.** With 12,500 `comfort` firings waiting for a tuple, every request was refused with `overload`.

**Cause.** The caps on requests counted firings and follow-ups too.

**Fix.** They count requests. The site bounds its firings, and the heap its stages.

**Cost.** None.

**Tests.** `ClientTransactionTest#waitingRulesRefuseNoRequest`.
