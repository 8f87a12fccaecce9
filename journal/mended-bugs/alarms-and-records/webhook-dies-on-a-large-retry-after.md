# A large `Retry-After` ended the webhook

**Found** in a trial of 0.5.0 on real processes.

**Showed.** One 503 with a `Retry-After` above 2,147,483,647 ended `rouse alarms --webhook` with a stack trace.

**Cause.** OkHttp parses that header itself for 503 and 408, and throws `NumberFormatException`.

**Fix.** The header is rewritten as 1 to 60 seconds before OkHttp reads it.

**Cost.** A `Retry-After` of zero, or one that cannot be read, pauses for a second.

**Test.** `WebhookReceiverTest#aHugeRetryAfterIsARefusalLikeAnyOther`.
