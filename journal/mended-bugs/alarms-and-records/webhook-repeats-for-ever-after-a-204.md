# The webhook repeated for ever after a 204 with a body

**Found** in a trial of 0.5.0 on real processes.

**Showed.** A receiver that answered 204 with a `Content-Length` above zero got the same alarm every second.

**Cause.** OkHttp throws `ProtocolException` for that answer, and `WebhookReceiver.post` takes any `IOException` for a failed post.

**Fix.** A post counts as accepted once the head of a 204 or 205 has come.

**Cost.** None.

**Test.** `WebhookReceiverTest#a204ThatClaimsABodyIsASuccess`.
