# The webhook ignored a `Retry-After` that was a date

**Found** in a trial of 0.5.0 on real processes.

**Showed.** A receiver that asked for a pause until a date was posted to each second.

**Cause.** `WebhookReceiver.post` reads only the form in seconds.

**Fix.** A date is turned into seconds, by the answer's own `Date` if it has one, so that the two clocks need not agree.

**Cost.** None.

**Test.** `WebhookReceiverTest#aRetryAfterThatIsADateIsObeyed`.
