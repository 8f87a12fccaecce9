# A removed coordinator went on listing itself

**Found by.** The independent check.

**Showed.** `checks/independent/run --seed 20271 --coordinators 5 --long --every-fault` removed coordinator-1 while it was alive. The others dropped it within seconds. The check asks
the first coordinator that serves for the status, and gave up after 120 s (P81).

**Cause.** Once the directory lacks a node, the others neither send to it nor hear it (`GuardedTransport`), so it never gets that directory.

**Rejected.** Answering its heartbeat with the directory. That has the tokens' hashes, and a node believes as a relay whomever it sends to.

**Fix.** It needs no telling. A live node is dropped only once it has a directory in which it is leaving and holds nothing, and that is all that the signal to stop it means.
From then on its status leaves it out. When the others have fallen silent, it answers every request with the news that it has been removed, so clients go to another.

**Cost.** None. A node that was removed while it was down or cut off never gets that directory, and says only that it is cut off.

**Tests.** `RemovalTest`.
