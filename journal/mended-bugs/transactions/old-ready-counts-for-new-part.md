# A vote for the last leader's part counted for the next leader's

**Showed.** `put damper 77` committed, and the fan went to 77. Or the part was never applied, and its lock stayed.

**Cause.** A gateway compares a device's ready with a prepare before the log has the number. The next leader gave that number to another part, and took the gateway's verdict, which named only the number, for its vote.

**Fix.** From a batch of any session but its own, a leader takes only what devices said. A covering ready becomes a plain ready, and a refusal, which the gateway can also make up, is dropped. A device's own `ok` answers only a logged number.

**Cost.** None measured. The new session asks again in any case.

**Tests.** `UnloggedNewsTest`.
