# A rule starves beside a stage that waits for a person

**Found by** `soak` seed 84000173 in CI, which fails `starved` at `dc1d5553`. The seed later passed, but only because its timing had moved.

**Wrong guess.** That the rule waited with a `safety` stage, which gave the bug its name. The stages have all committed by 79 s, yet the rule fails every attempt until 184 s.

**Cause.** Printing every stopped branch at that commit showed it. The seed sets the date of one leader a day ahead. A transaction was ranked by its home's date, so all of that leader's were
the youngest everywhere. A `safety` rule of another building lacked a token and looked for it every 50 ms. Each look claims a lamp, and made the starved rule give way at once, until its breaker opened.
With equal dates a look ranks as new, and waits.

**Fix.** Shards tell each other the clock by which they rank, and each goes by the latest (`RankClock`). The home still gives a round one rank for all shards, so the order stays total.
Converting ranks where they arrive was passed over: two shards could then order two transactions differently, and each would wait for the other.

**Test.** `SkewedRanksTest`. Without the fix the rule never commits, if its leader is 90 s or a day ahead.
