# A cascade's length is logged where it waits

**Problem.** A rule is throttled once 32 firings in a row have each set off the next. The log had each rule's count as of its last firing, so a new leader had to guess whether its first firing went on from that.
The guess took three flags between shards, three grades of trust and three timers, and [still joined two cascades](../../mended-bugs/transactions/failover-joins-two-cascades.md). [A slow fight](../../mended-bugs/matches-and-time/slow-fight-is-never-throttled.md) was never throttled.

The first three options were judged by reading.

| option | result |
|---|---|
| One rate limit for each rule, and no counts | A fight that turns every 2 s is slower than a busy door's rule. No rate catches the one and spares the other. |
| A limit only for rules on a cycle in the site's text | Two rules that pass a token to and fro for each badge are on a cycle, and as busy as their door. |
| Each rule counts its own firings that any firing set off | The second of those two rules is always set off by a firing. |
| **Keep the count, and log it at the rule that it has reached** | Chosen. |

**The design.** `LoopThrottle` logs a rule's count in the entry of the commit that set it off, and again when it has been used or the rule comes to rest. A new leader reads it, and guesses nothing.
A far commit and a parcel had their counts in the log already. A rule whose own timers take a second or more hands on zero, so the test for "rests too little" went too.

**Cost.** A count that is lost with a repeated feed, or with a stage that the last leader left, starts again. That loop then has up to 32 more free turns. Before, it was guessed at, which could slow a rule that was in no loop.
A cascade of two or more costs up to two lazy facts a firing, where it cost one. Shorter ones cost none.

**Check.** Every test of `LoopFailoverTest` and `HeldBackRulesTest` passes unchanged, with the two that were expected to fail.
