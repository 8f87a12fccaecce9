# The webhook repeated for ever after a 204 with a body

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A receiver that answered 204 with a `Content-Length` above zero got the same alarm every second.

**Cause,** by reading. OkHttp throws `ProtocolException` for that answer, and `WebhookReceiver.post` takes any `IOException` for a failed post.

**Test.** `WebhookReceiverTest#a204ThatClaimsABodyIsASuccess`, expected to fail.
