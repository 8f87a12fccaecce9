# Modelling the commit protocol

**The problem.** The safety rules had been checked one at a time, and the shard as built adds some of its own: chained parts, a
floor that may drop locks, tokens, and a leader that acts on facts before they commit. They had to be checked together, in a
search short enough for every CI run.

## Making it fit
| choice | why |
|---|---|
| The network is a set of all that was ever sent, not channels | Loss, repeats and reordering then cost no steps and need no budget. |
| Every party sends all that it may after each step | With such a network, sending early hides nothing, and the sets become nearly a function of the state. |
| The leader in office writes straight to the log; only a deposed one has facts that never commit | It replaces a second copy of every shard's state with one copy and one bit. |
| Healing is a fixed schedule, run from every state | It needs no fairness or cycle search, and gives a bound in rounds. It first loses all in flight, so only real repeats count. |

The sizes, with both transactions at one home and the leader changing there:

| version | two numbers a device | three |
|---|---|---|
| messages that can no longer matter are dropped | 2.1 million states | stopped unfinished after 40 s |
| the same, with one of the devices faultless and prompt | | 0.9 and 1.2 million |
| both devices faulty; "finished" and "below the floor" are one set; a withdrawal is no state of the device | 0.21 million | 1.8 million |

The wrong guess was that the product of the two devices' states was the cost, and that checking them one at a time would be needed.
Most of it was distinctions inside each device that nothing ever read. Once those went, the prompt device was removed again.
A withdrawal needs no state because the lock stays and the earlier `ok` may still arrive: it is one more reason for a branch to stop.

## What it found
No violation with all rules on. Each of 21 rules of the commit model, and 5 of admission, yields a counterexample when it is off.
One more was tried and is not needed for progress: waking a bag's queue when a hold is sealed. Without it the queue moves when the
hold ends, so it only buys speed.

Reading the code to write the model found more than the search did, all of it in parts that the model leaves out:

- Two rules waiting for one missing store tuple woke each other for ever inside one event, so no deadline could fire.
- A later part of a chain could overtake an earlier one and leave the device no room for it, while waiting for it at the shard.
- Newcomers chained on a prepared branch whose home was down, and so held their other bags and devices until their deadlines.
- A halted shard still served other shards, and could give out a number that a device had locked for other operations.

The first was reproduced, and the others were found by reading alone. All four were then changed in the shard.

## Unasked votes, short numbers and rejoining
Each got a model of its own. One search over all of them would multiply their states, and they share few rules. Unasked votes and the quorums held as built.

Short numbers were modelled before they were built, and the first design failed. It took the device's next number for an upper bound on any number that it had voted for.
But a prepare can take back a lock that nobody asked for, and after a power cut the next number is then lower than it was. With a modulus of two: the device holds lock 1,
offers 2 and 3, has both taken back, and restarts. A replayed prepare for 1 gives it an anchor, and the short release of 3 ends lock 1.

| mend | result |
|---|---|
| Keep the highest number ever locked in flash, and shorten only a number whose vote was heard in this incarnation | Holds, in 19.2 million states with four numbers. It changes the flash format. |
| Shorten a release only within one modulus of the floor | Holds, and needs neither flash nor a note of votes. Chosen. |

One rule of rejoining yields no counterexample when it is off: that a member which rejoins counts its vote in that term as spent. By then its log has an entry that
any earlier candidate lacks, so it refuses them anyway. The rule costs nothing and stays. Nor does the model show why only a leader that was elected by a recovery quorum may
commit with one: that takes two bad disks among five.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### The commit protocol

`commit.pml`, with `shard.pml` and `device.pml`, has two shards with one device each. Two transactions write to both devices, and
the second may be chained behind the first. All of these can happen in one run:

- Any message or frame is lost, late, reordered or repeated, any number of times.
- A device loses power at any time, or withdraws its vote.
- A branch that is not prepared stops at any time, and a home gives up at any time.
- One shard's leader changes. The deposed one runs on for two steps with its old state, and nothing that it records commits.
- A repeated request revives a branch under a new token and number.

A device must act only for a committed transaction, at most once, and in the order of the decisions. A chained branch must commit
only after the one beneath it. From every state the faults also end: everything in flight is lost, deadlines pass, and later
messages arrive. Within six rounds of repeats no lock, branch, pending part or delivery may be left, and both devices must have
applied exactly the committed transactions.

| the transactions' homes | the leader changes at | numbers a device | states |
|---|---|---|---|
| the same | the home | 3 | 1,818,341 |
| the same | the other shard | 3 | 6,317,723 |
| different | the first's home | 2 | 184,012 |
| different | the second's home | 2 | 173,949 |

The last two also hold with three numbers, in about 12 million states. Each takes about two minutes, so `model/check` leaves
them out.

`-DWITHOUT_<RULE>` switches one rule off, and `model/check` fails unless Spin then finds a counterexample.

| rule | says |
|---|---|
| `NUMBER_LOGGED`, `PREPARED_LOGGED`, `DECISION_LOGGED`, `RELEASE_LOGGED` | A prepare, a shard's `ok`, a commit, and a release or floor each leave only once the facts behind them are committed. |
| `ANSWER_BARRIER`, `SETTLED_BARRIER` | "It aborted" and "you may forget it" rest on what is not in the log, so they wait for a new entry to commit. |
| `TOKEN` | A commit names the very branch that was prepared. |
| `INHERITANCE`, `PREPARED_WAITS` | A prepared branch outlives its leader, and ends only on its home's word. |
| `OWN_BRANCH_CHECK` | A home commits only while its own branch stands. |
| `CHAIN_ORDER`, `CASCADE` | A chained branch waits for the one beneath it, and falls with it. |
| `FLOOR_UNDER_HOLDS`, `FLOOR_UNDER_PENDING` | The floor passes no undecided part and no unacknowledged commit. |
| `FLOOR_CHECK`, `FINISHED_NUMBERS` | A device takes no lock below its floor or for a finished number. |
| `LOCK_IN_FLASH`, `LOCK_AFTER_WITHDRAWAL` | A lock outlasts a power cut and a withdrawal. |
| `APPLY_ORDER` | A device applies a part only when it holds no lower lock. |
| `OVER_MEANS_FINISHED` | When a device says that all numbers up to one are over, it has finished them. It is not enough that it holds no lock on them. |
| `ASKING`, `INQUIRY` | A locked device and a waiting branch ask for their outcomes. |

### Chained branches

A shard may prepare a branch on top of another of the same home, and then takes the second's commit to imply the first's. In `chain.pml` the
leader's facts wait in a queue, and each of two leader changes loses what is left of it. The log must end each branch as its home decided, and
commit them in order. This holds in 1,061 states.

| rule | says |
|---|---|
| `AFTER_IN_ANSWER`, `HOME_ORDER` | The second's answer names the first, and the home then commits it only after the first. |
| `ABORT_LOGGED` | The answer stops naming an aborted first only once the log has that abort. |
| `IMPLIED_COMMIT`, `CHAIN_IN_LOG` | The second's commit commits the first before it, under a later leader too. |

### Reused numbers

A gateway hears of a part before the log has its number, so the next leader may give that number to another part. `reused-number.pml` has three
leaders in turn, one number and two parts. The device must do what the leader that committed had meant. This holds in 2,362 states.

| rule | says |
|---|---|
| `OWN_SESSION` | A leader takes a gateway's word that a ready covers a part only from its own session. |
| `FRESH_SESSION` | In a new session a gateway judges no part of the last. |
| `TENTATIVE_OFF_AIR` | No prepare goes on the air before the log has its number. |

### Votes that nobody asked for

Most firings send no prepare. A sensor sends an **offer** with its report, and other devices answer a wake call with a **ready**. Each
is a lock under what the device takes to be its next number. A ready has a **cover**, which says what parts the lock can stand for, and the
gateway compares it with the prepare that it was given.

`unasked.pml` has one shard, its gateway and one device, with two numbers and three kinds of part. Messages are lost, late and repeated as above, the
gateway may forget anything, and a part may fit the device one time and not the next. From a commit until it acts, the device must hold a lock that stands
for that part, and it must then do just what was decided. Once the faults end, every lock must end. This holds in 407,438 states.

| rule | says |
|---|---|
| `UNASKED_IN_FLASH` | Such a lock outlasts a power cut. |
| `OFFER_MARK` | An offer is never sent as a plain `ok`. |
| `RETRACTING`, `KEEPING_COVERED` | A prepare ends such a lock and is judged afresh, unless the lock is a ready that covers it. |
| `COVER_CHECK` | The gateway counts a ready only if it covers the part that has its number. |
| `VALUE_IN_COMMIT` | The commit tells a ready actuator the value. |
| `OFFER_MATCH` | The shard takes an offer only for exactly what was locked. |
| `OFFER_BEFORE_PREPARE`, `SILENCE_AFTER_OFFER` | It takes an offer only if it has sent no prepare under that number, and sends none later without waiting for a new vote. |
| `SPENDING`, `DECLINING` | It releases a lock that serves no part, and first spends the number in the log. |

### Newer values

A command that carries a sensor's value may get a newer one while the actuators vote, and its commit then brings that. To save airtime, the gateway
leaves the value out of the frame when it believes that the device has locked that very one.

`newer-value.pml` has one shard, two gateways and one device, with one number and two values. All of these can happen in one run, any number of times:

- The value changes before the decision.
- Either gateway gets a new session, and is sent the prepare or the commit again. Either forgets all that it knew.
- A gateway gets a **tentative** prepare, one whose number is not in the log yet. The leader then changes, and gives the number to another part.
- Frames are lost, late and repeated, and both gateways hear the device.
- The device locks by a prepare or by a ready, and loses power.

The device must act only on the value that the logged decision has, and never get a commit that it cannot carry out. This holds in 293,740 states.
It also holds with `-DVALUES=3`, in 957,625, which `model/check` leaves out.

| rule | says |
|---|---|
| `FIXED_PREPARE` | A prepare that is sent again has the value that it had at first. |
| `REVALUING` | A device takes the commit's value in place of the one that it has locked. |
| `COMPARING`, `OWN_PREPARE` | The gateway leaves the value out only if it has had the prepare, and that has the same value. |
| `LOGGED_PREPARE` | A tentative prepare does not count for this, since the device may have locked another part under its number. |
| `ASKED_VOTE` | The gateway must also have heard the device's `ok`. A ready lock has no value yet. |

### Short numbers

To save airtime, an outcome may carry only the remainder of its part's number by a **modulus**. The device works out the rest from its own next number and
an **anchor**: a number that the same gateway named in a frame that is no newer. A short outcome must never end another lock than the one meant, except
that a release may end one below the floor, which is over anyway.

In `short-numbers.pml` a gateway sends any prepare, outcome or floor at any time. Some frames are kept, and arrive later any number of times. The device takes
locks unasked, loses power and is wiped, and the gateway changes once. Each frame holds one item.

| modulus | window | numbers | frames kept at a time | states |
|---|---|---|---|---|
| 2 | 1 | 3 | 2 | 2,865,597 |
| 3 | 2 | 4 | 1 | 1,831,876 |

| rule | says |
|---|---|
| `HIGH_RULE`, `LASTING_HIGH` | The gateway shortens only a number within a window of the highest that it has named to the device, and never forgets that one within an epoch. |
| `FLOOR_RULE` | It shortens a release only within one modulus of the floor. |
| `ANCHOR_AFTER_BOOT` | A device that has no anchor ignores short outcomes. |
| `EPOCH_TEST`, `COUNTER_TEST` | It also ignores one from another epoch than its anchor's, or from an older frame. |
| `WIDTH_TEST` | And one whose remainder could mean two numbers. |

### Rejoining and recovery

`rejoin.pml` is Raft with Rouse's own quorums. Members restart with their disks, with old ones or with empty ones,
and all may lose power at once. A vote or an acknowledgement can be counted after its sender has forgotten it. No term may have two leaders, and every later leader must have
every committed entry.

| members | who may stand | terms | single restarts | power cuts of all | states |
|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 | 1 | 1,444,020 |
| 3 | 2 | 3 | 1 | 1 | 7,135,365 |
| 5 | 2 | 2 | 1 | 0 | 7,509,789 |

The second also holds when all three may stand, and the third with a power cut of all, each in 17 million states. `model/check` leaves those out.

| rule | says |
|---|---|
| `REJOINED_VOTES`, `REJOINED_ACKS` | An ordinary quorum counts only members that have rejoined. |
| `FRESH_RECORD`, `RECORD_COMMITTED` | A member rejoins by an entry that was made after it started, once that is committed. |
| `LARGER_QUORUM` | Recovery takes one more than a majority. |
| `ONE_BAD_DISK` | This is the promise's condition: one member at a time has an empty or old disk. With two, a commit can be lost. |

### Admission

`admission.pml` has three bags in two shards, and three ranked transactions that each run any of nine scripts, with early and late
steps in either order of shards. There are no deadlines, so all three must commit by queueing, chaining and displacement alone. Spin
finds no deadlock in 550,877 states, and no endless retrying in 1,101,753.

| rule | says | without it |
|---|---|---|
| `CHAINING_BY_RANK` | A branch binds only on top of older ones. | deadlock |
| `DISPLACEMENT` | A younger holder gives way to an older branch. | deadlock |
| `DISPLACING_PREPARED` | If that holder is prepared, its home is asked to end the round. | deadlock |
| `WAKE_UP` | The head of a bag's queue tries again when a hold goes. | deadlock |
| `QUEUE_ORDER` | Nobody passes an older branch in a queue. | endless retrying |

### Not modelled

- In Raft: snapshots, changes of members, forced recovery, founding a group, and whether a leader is ever elected. The other models take the log to be correct.
- The models together. Each has only what its own rules need.
- A second leader change, and a second round of one transaction in the commit model.
- Tuples, any value but one command's, read-only parts, samples, the age of votes, matches and clients' keys.
- With newer values: how a sensor vouches for one, an actuator's range, a later part that has read the older one, and wired equipment, which is always told the value.
- The age of an offer, which rests on clocks.
- A wiped device's snapshot, torn flash writes, a device's limited room, and changes to the site.
- When gateways send; time and batteries.
- In admission: failures, message delay when a round lets go, rehearsals, full chains, and waiting with nothing held for a tuple
  that is missing or in doubt.

## The models of 0.5.0

| Model | Faults and choices | What it proves |
|---|---|---|
| `commit.pml` | Two transactions on two shards, with lost, late and repeated messages, power cuts and a leader change | A device acts only for a commit, at most once and in order. Every lock ends after the faults do. |
| `chain.pml` | One branch prepared on top of another, with two leader changes | Both end as their home decided, in order. |
| `stages.pml` | A later stage keeps its votes, with a new leader, power cuts and dead devices | It acts whole, once, and after the stage above, unless a new hold stops it. Its locks end. |
| `reused-number.pml` | A new leader reuses a part number that was never logged | The device does what the committing leader meant. |
| `unasked.pml` | Devices vote before being asked | The lock always stands for the committed part. |
| `newer-value.pml` | A command's value changes during the vote, with two gateways | The device acts only on the logged value. |
| `short-numbers.pml` | Outcomes carry only the low bits of a part's number | An old frame never ends the wrong lock. |
| `rejoin.pml` | Raft members restart with old or empty disks | No term has two leaders, and no committed entry is lost. |
| `growth.pml` | A group grows from one voter, which restarts with any earlier disk | It never leads alone once another member has the grown group's log. |
| `admission.pml` | Three transactions compete for three bags, with no deadlines | There is no deadlock or endless retrying. |
