# One error stopped every leader in turn

**Found by.** The review of 0.2.0.

**Showed.** Each crash that a client's line or a rule could cause halted the node, and the retry took the same input to the next leader,
until a majority was down. A rule did it again at every start.

**Cause.** A leader's tasks ran on the node's loops with nothing between an exception and the halt, and nothing recorded which input had met it.

**Fix.** `LeaderTasks` stops at the first exception and knows what it was acting for. The leader's state is thrown away, as in a crash. Once
all that it had proposed is applied, the replica logs one more entry from the committed state alone: an `error` alarm, and the abort of a client's key.
Then it gives up the term. Later leaders leave alone whatever an open `error` alarm names. A shard that fails on another's transaction tells its home,
which sets it aside. The catalog answers the request and gives up its term. The entry holds only facts that 0.2.0 knows.
A pause, restore or resume used to go to the log untried; the leader now applies it to its own copy first.

A timed disable was considered for rules and dropped: a disabled rule still follows its match, which may be what throws, and the order would
replace an operator's.

**Cost.** One change of leader for each error, and a restore is applied twice on the leader. A rule that met a one-off error, even a `safety` rule, stays off until somebody acknowledges the alarm.
A 0.2.0 leader sets nothing aside. If the word to a home is lost, its transaction costs another change of leader.

**Not contained.** An error in a tick or in a gateway's message had no input to set aside, and has
[a file of its own](../../open-bugs/unblamed-error-leaves-no-leader.md). An error in applying an entry still halts the node, so that replicas cannot differ.

**Test.** `InternalErrorTest` plants an exception at each of these places in a cluster with real logs. Only `rouse coordinator` goes on after one; every other host rethrows it.
On three real processes, a rule that had stopped two 0.2.0 nodes ran after the upgrade. An exception planted in another building's `Binder` then cost one
error for a rule and one for a client's lines, stopped no node, and a mended site was applied.

**A second look.** An error on the thread that searches the history's files still halted the node, and the request went on to the next. It now makes a gap of
the rest of that file (`HistoryTest`). `ErrorAtEachStepTest` plants one error at each of a leader's 161 uses of its clock in two transactions between buildings,
at cluster versions 2 and 3. No answer was contradicted, no tuple lost or doubled, and no other rule set aside. It has no devices.
Each instance of a template, and each variant of a client's lines, is set aside on its own and costs its own change of leader.
