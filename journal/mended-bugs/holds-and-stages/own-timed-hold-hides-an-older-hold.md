# A commit passed over another's hold behind its own timed one

An independent test on real processes found it. A janitor held a fan at 0. `hold fan 100 for 3s; put fan 60; put damper 100` committed, and after 3 s the fan fell to 0 with the damper open.

`OutputHolds` had a priority array of its own, in which any hold of the transaction covered what lay below. `HoldGuard` did not judge a put under an own hold at all.

`OutputHolds` now keeps only whose each hold is, over the `PriorityLayers` that interlocks use. A put is judged against every hold that can be reached as timers end, also after `then`.
A put under an own untimed hold stays exempt, since only a later commit can uncover it. The cost is that such transactions now wait for the older hold.

`plan` ignored holds, and so listed nothing for a `safety` put that ends one. It now compares a command with the hold that the shard says is in force.

`BeneathHoldsTest#aPutUnderItsOwnTimedHoldCommitsOnlyIfTheOutputWillFallToIt` plays 50 stacks on the firmware, of which 28 failed before. `OutputMoveTest` covers `plan`.

## The same in a later stage

A put after `then` beneath an own hold was logged as `under holds`, since its follow-up could not tell whose hold it met. So the stage also opened its damper under a newer `safety` hold of the fan.
A follow-up now knows its commit's holds by their part's number, and waits for any other. The first two cases of `BeneathHoldsTest#aStageWithAPutUnderItsOwnHoldWaitsForANewerHoldOfAnother` failed before.
