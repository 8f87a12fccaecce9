# A rule kept ending with `budget` long after the last fault

**Found by** the soak's check `held-back`. Six seeds that still failed were traced round by round. Seeds 61400909, 10113951 and 10108042 fail only in 0.4.0, and are placed by their records there.

| Seeds | Cause |
|---|---|
| 10112029, 83001866 | The rule sends a reading to an actuator, and lacks a tuple that is bound late. From its second round on, the sensor voted before late steps were rehearsed. So each look for the tuple woke it, up to 20 times a second, until the breaker's reserve had gone. A `safety` rule then waited up to 70 s after its tuple was back, and longer at a smaller allowance. |
| 70100306, 61400957, 61400909 | Each new attempt woke every device before it looked for the far tuple that the last had lacked. |
| The same, 84003064, 10113951, 10108042 | The first open breaker turned a round away in its attempt's last second. The attempt then blamed that battery, and not the missing tuple or the other device that it had waited for. |
| 10403127 | A `safety` rule lacked a token for its first event. While a lesser rule had taken that event, it saw only the second, for which it could commit. So it regained its head start, pushed the lesser rule aside, saw the first event again, and waited. Neither ever committed. Its looks also passed for a rival's work, which kept the other's breaker open. |

**Fix.** A rule that lacks a tuple after it has woken devices, or that meets an open breaker, rehearses every step before it wakes anybody. `Rendezvous` already did that for
devices without a receiver. Such a look passes an open breaker, since it costs no charge. After two head starts in a row that led to a missing tuple, a rule follows
the transaction that it rests on. A look that asks for no vote is no rival.

The home now decides that too little time is left, and keeps the blame where it was. The device's shard had guessed from the round's number whether the attempt had waited.
By reading, that guess would have kept out a wide rule whose `else` or dry round takes a third round.

Binding all lines early was passed over: it does not cover a step that must see what an earlier one did, and it holds counters while devices vote.

**Cost.** The firing after such a wait takes one more trip for each step in another building. After two vain head starts a `safety` rule can wait for one lesser round.

**Tests.** `HeldBackRulesTest` crosses priorities, commands and places of the tuple, and has the two rules. Eleven of those 17 cases failed before, as did the test of the blamed device. `OpenSeedsTest` keeps the seeds.
