# The webhook ignored a `Retry-After` that was a date

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A receiver that asked for a pause until a date was posted to each second.

**Cause,** by reading. `WebhookReceiver.post` reads only the form in seconds.

**Test.** `WebhookReceiverTest#aRetryAfterThatIsADateIsObeyed`, expected to fail.
