# A stored request that waited for a token undid a safety put

**Found by** an independent test of [the fix for old events](bug-old-event-undoes-a-safety-put.md), on real processes, with no fault.

**Showed.** A rule's `when` takes a request from one store bag and a token from another. The request came while the token was lent, a `safety` put shut the gas, and the token's return opened it. It showed in twelve of twelve rules.
A superseded request was also served in its rule's next match, or after an edit.

**Cause.** Only a device's event was dated by itself. A match of stored tuples began when its last line was met.

**Fix.** `RequestLines` tells requests from tokens by the rule's text. A request is not given back, and either one of its values reaches a device, or all else in `when` is given back.
It is dated, logged and superseded as an event is. Dating the match by its oldest tuple was passed over, since a token that had rested since before the put would refuse every new request.

**What remains.** If a rule keeps two tuples and sends neither's value to a device, [nothing tells the request from the token](bug-new-request-is-superseded.md). Both count as tokens, and the match begins when both are there.
A rule that also takes an event counts from that event.

**Cost.** A token that is not given back, and whose value goes to a device, now counts as a request, and is superseded for good. A request that a new rule cannot date counts as older than any `safety` put that stands.
A rule that commands another building logs up to 64 dates with its wait. No format changes.

**Tests.** `StoredRequestTest`, of whose 21 cases 16 failed before, and the case of this name. `safety-stands` now dates a request by its put, and the checks expect no firing for a superseded one.
