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
