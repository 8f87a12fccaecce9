# A receiver was left believing that an active alarm was shelved

**Found by.** An independent test of 0.4.0, on real processes.

**Showed.** A `shelved` post arrived, but its answer was lost. The shelving ended before a post succeeded, and `opened` was never sent.

**Cause.** The webhook compared with the last post that was accepted. It remembered that an unanswered one may have arrived [only for `cleared`](../interfaces/webhook-left-believing-alarm-cleared.md).

**Fix.** Every alarm of an unanswered post is posted again in its present state, or as cleared.

**Cost.** Some more duplicates after a failure.

**Test.** `WebhookTest.whateverAPostWithoutAnAnswerMayHaveToldIsPutRight`.
