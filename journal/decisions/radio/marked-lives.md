# Each life of a device marks its frames

**Problem.** [uplink-nonces-can-repeat](../../mended-bugs/security/uplink-nonces-can-repeat.md). A wiped device and an empty log remember nothing, so they can agree on an incarnation and part numbers that they have used before. A recorded report then passed for a new one, and a recorded command could move an output. Three earlier fixes each narrowed this by dating the numbers, and each left a case: a fresh copy of the credentials, a slow clock, an old disk.

**Decision.** Radio protocol 5. The only thing that is new in each life is the 64-bit nonce that the device draws for its join, and the log has it already. A **mark** is 32 secret bits made from that nonce with the device's key. Every tag of a joined device is XORed with it, in both directions. It costs no airtime and no cipher work for a frame, and five bytes of flash.

The hard part is a log that has lost the join, since its gateway must still hear that the device is ahead, compare it, and tell it to join again.

| option | verdict |
|---|---|
| Number every new cluster by the date | Narrows it again. A slow clock or an old disk still repeats numbers. |
| A key for each life, or the nonce in the tag's data | A gateway without the join cannot tell the device's frames from noise. It would need a second, unbound kind of frame that announces the life, and a rule for when to send it. |
| The nonce in each frame | 6 to 8 bytes on every uplink, where the commonest has 2. |
| **XOR with a secret mark** | Anyone with the key can read the mark off a tag. A forged tag gives a random one, so two frames that agree vouch for each other as well as one tag does. Chosen. |
| XOR with the nonce itself | The nonce is sent in clear, and further tags lie in a counter-mode payload, so a recording could be turned into a frame of the new life. |

The gateway learns a mark that way only where the log cannot say better: for another incarnation than the logged one, or a life that the log does not have. For the logged incarnation it takes one mark alone, and no frame of protocol 4. That needs one logged flag, because firmware that is updated in place keeps the mark 0 until it next joins.

A device answers a frame for it with the mark 0 as it would a ping, and takes nothing else from it. That is how a gateway finds a device whose mark it does not know. A quarter of the probes of a silent device go unmarked, in case the log is wrong. Answering those in three copies, so that one probe teaches the mark, took a device whose replies are lost 6% over an hour's allowance, and was undone.

A blank device can no longer verify the frames meant for its last life, which hurry its join. The first design left that to those unmarked probes. But they begin only once the device counts as silent, so a restore fired a rule on the health of a healthy fan. A blank device now uses the gateway's trick: two frames that agree on a mark are for it.

**What is left.**

- Firmware of 0.4.1 has no marks, and nor has a device until its first join on the new firmware at cluster version 6. The dated numbers still protect those, so they stay.
- Two recorded frames of a higher incarnation still look like a device that is ahead of its log, which stops that device with an alarm. Someone with a radio can jam it anyway.
- While a mark is not logged, a forger's chance for a frame is up to four times 2^-32.

A backup can be newer than the log that it is restored into, and does not say which join its incarnation was given to. That incarnation was at first tied to the logged join's mark, so the device went unheard until the building resumed. A restore that raises an incarnation now clears the flag.

Protocol 3 is no longer served. With it went the shard's dropping of holds that such firmware would have begun late.

**Tests that its timing moved.** Five more bytes of flash at a join shift every simulated run.

- `RadioFiguresTest` demanded that 4 of 8 seeds serve a 10 s alarm with no wake-up receivers, and got 3. Over 48 seeds, 24 were served without marks and 26 with them, so the test was a coin toss. It now demands 22 of 48. A build that serves 45% or less passes that no more often than it passed the old test. The first try, 18, was [weaker](../../runs/changed-tests-reviewed.md). The rate of a half is [a known issue](../../open-bugs/windows-are-missed-in-a-busy-cell.md).
- `WideRulesTest` demanded that rough seed 8820023, a rule on 70 far sensors in each of two cells, is never late. It now is. Of 200 trials with that recipe, 33 are late on 0.4.1 and 38 on this build, so the seed passed by luck. It has joined the expected failures of [wide-read-never-commits](../../open-bugs/wide-read-never-commits.md). That is a passing fault test turned into an expected failure, and not a fix.
- `LongShortageTest`'s case of coordinators passes again, and has lost its `@KnownBug`. No cause was mended, so it may fail at the next shift.
- `DisabledThroughEditsTest`'s order during a rename looked at a fan that a client's transaction also commanded, so it measured who won that race. It now begins a new match after the rename, and demands a firing exactly if the order was refused.

**Tests.** `LifeTest` plays recordings of one life against another, both ways. `JoinHandshakeTest.aReportOfAnotherLifeWithTheSameIncarnationIsNotLogged` does so through a gateway, and `MarkedLifeTest` carries the flag through a failover. They replace an expected failure in `LostLogTest`, which demanded that two blank clusters give different incarnations. That is neither possible nor needed. `test_upgrade` runs the firmware of 0.4.1 against the new gateway, and updates it in place.

**Later.** Both tests pass again as first written: see [gathering a crowd's votes](gathering-a-crowds-votes.md). The gateway spoke unmarked to a device from its welcome, or from any late join frame, until it heard it again. Briefs and prepares were lost meanwhile, and counted as told. Now only a challenge or a welcome goes unmarked. `JoinHandshakeTest` has the case.
