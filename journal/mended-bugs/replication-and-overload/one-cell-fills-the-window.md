# One cell's safety rounds filled the leader's window

**How it showed.** `test_stolen_gateway.py` failed twice on a very busy machine. While the stolen gateway set off its cell's `safety` rules, a `normal` rule of the other cell waited up to 10 s and missed its deadline.

**Cause.** A leader that is short of time lets only a window of rounds be under way, as few as four. `safety` rounds never wait, but each counted, so one cell could keep the window full.
They counted before [the one intake](../../decisions/overload/one-intake.md) too.

**Fix.** At most two of a cell's `safety` rounds count (`ChannelTurns`). The cell's own lesser work still waits for its channel.

**Measured.** The rule's longest wait under those two floods, in three runs of each build at a load of 150 to 250 on 32 cores. The last two of each ran side by side with both others.

| build | longest wait in s |
|---|---|
| Before the one intake | 3.3, 3.7, 3.0 |
| With it | 2.6, 5.8, 3.1 |
| With this fix | 1.3, 4.6, 2.2 |

So the failure needs a busy machine, and these runs are too few to show that the one intake made it worse.

**Still open.** Waits of seconds remain, and were not traced. By reading, batches that feed a `safety` rule are read at once however many one gateway sends, and all else waits behind them.

**Test.** `OneCellsFloodTest`.
