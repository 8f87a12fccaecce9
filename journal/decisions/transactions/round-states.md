# A round's states, and the commit path's invariants

**The problem.** `Round.proceed` was a fourteen-way branch over four cursors, three flags and a list that was null until the votes. Its order was the protocol, and nothing checked it.

| option | verdict |
|---|---|
| A class for each state | The cursor of steps runs through four states, and the branches through all. Each class would have needed the whole round. Not built. |
| One enum with its legal transitions, and a method for each state | Chosen. `RoundState` has twelve states, and throws on any other transition. |

The waits that keep votes fresh and firings in order are no state. They apply again before each late step and before the decision, so they are one guard on three states.

**No change of behaviour.** Seeds 1 to 300 of the seeded simulation were played before and after, each with 2 s of calm. All 300 records, with 15,192 attempts, had equal digests.
The invariants were on in the second run.

**Invariants** stay on in production, through `Invariants.check`. Its text is a constant, and the leader's handler of internal errors names the transaction. They are checked in the
leader only, which can step down. One that threw while a fact was being applied would stop every replica at the same entry. Their cost was not measured: all but three are a few
comparisons, and those three pass once over a branch's claims or a device's undecided parts.

`Round`, `HomeTransaction`, `Devices` and `HostedGroups` were then split by job. Seeds 301 to 400 had equal records before and after.
