# Kinds of work, and a branch's state

**The problem.** Guards guessed what they faced from `Advance`: `follow_up` in 17 places, `for_client`, `derives`, and the hash of the text "time is up". A new source of transactions got a firing's treatment unless
someone thought of each guard.

| option | verdict |
|---|---|
| A sealed interface with a record for each kind | Java 17 has no exhaustive `switch` over one, so the compiler would find no forgotten case. |
| A new enum field in `Advance` | A second way to say it, for as long as 0.4.1 needs the flags. |
| **An enum, declared by the transaction's owner** | Chosen. `Owner.kind()` has no default. The home hands it to its own participant. Only a request for another shard has the three flags, which `WorkKind` writes and reads. |

The end of a hold needs no flag, since it never leaves its shard. A stage and a parcel differ by `follows`, as they did.

**A branch** had 12 booleans. `prepared`, `promised` and `reachedGoal` allowed eight combinations, of which five can occur. Those are now `BranchState`, which also checks that
no branch answers with an outdated promise. Three others only ranked the branch in queues, and moved to `QueuePlace` with five fields of that job.

Six stay, since they are independent facts and no states. So does `end`: a state `STOPPED` was considered, but `WideRounds` and the endings need to know what a stopped branch had reached.

## The kinds, in 0.5.0

| Kind | Started by |
|---|---|
| Firing | A rule that matches |
| Request | A client |
| Stage | A commit with `then`, once the stage before is over |
| Loop step | A control loop, schedule or aggregate |
| End of a hold | The hold's timer |
| Parcel | A commit at another site |
