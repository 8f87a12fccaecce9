# The webhook last heard "cleared" of an open alarm

**Showed.** A post that cleared an alarm arrived, but its answer did not. The alarm opened again, and nothing more was posted.

**Cause.** A failed post was taken for one that had not arrived.

**Fix.** An alarm that any unanswered post has cleared counts as news until a post succeeds.

**Cost.** The same news may come twice.

**Tests.** `WebhookTest`.
