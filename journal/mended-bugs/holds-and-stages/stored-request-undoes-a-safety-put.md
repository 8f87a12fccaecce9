# A stored request that waits for a token undoes a safety put

**Found by** an independent test of [the fix for old events](old-event-undoes-a-safety-put.md), on real processes, with no fault.

**Showed.** A rule's `when` takes a request from one store bag and a token from another. The request came while the token was lent, a `safety` put shut the gas, and the token's return opened it. It showed in twelve of twelve rules.

**Cause.** Only a device's event is dated by itself. A match of stored tuples begins when its last line is met.

**At first it stayed open.** Dating the match by its oldest tuple was considered. But a token can carry a value just as a request does, and one that had lain in its bag since before the put would then refuse every new request.
The rule would have to say which line is the request. Taking the token in `do` says so, and the request is then `superseded`.

**A fix that was undone.** `d6016d17` told requests from tokens by the rule's text, and dated them as events. It passed the case. But an order that was newer than the put went unserved after a room's rename (`SuccessionTest`),
a token that carries a value could be superseded for good, and an independent review found that its change to `SupersededTuples` excused more than the promise does. Those were not mended.

**Mended** by [the latch](../../decisions/holds-and-stages/safety-latch.md), which needs no date.

**Tests.** `STORED_REQUEST` in `SafetyLatchTest`, and the case of this name, which shows the bug on 0.4.1.
