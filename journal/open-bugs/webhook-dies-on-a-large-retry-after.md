# A large `Retry-After` ended the webhook

**Found** in a trial of 0.5.0 on real processes.

**Shows.** One 503 with a `Retry-After` above 2,147,483,647 ended `rouse alarms --webhook` with a stack trace.

**Cause,** by reading. OkHttp parses that header itself for 503 and 408, and throws `NumberFormatException`.

**Test.** `WebhookReceiverTest#aHugeRetryAfterIsARefusalLikeAnyOther`, expected to fail.
