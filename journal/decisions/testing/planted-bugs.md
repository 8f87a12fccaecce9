# Planted bugs

**The problem.** Passing tests say little about a rule that no test depends on. So each safety rule is removed in turn, and
a test must fail.

**Options.** Patch files stop applying when a neighbouring line changes, and these classes changed every few minutes. A
mutation tool such as PIT changes operators, not rules, and cannot say "send this before the log has it". Switches in the
product would ship the bugs. Neither of those was tried. An entry is a search and replace that ignores white space. One
class is compiled and put first on the class path, and a fresh JVM stops at the first failure: 119 bugs took 190 s with four
jobs on a busy machine, build included. Even so, four entries went stale within a quarter of an hour, which is why a stale
entry fails the run.

## What survived at first

Each bug was first run against its own module's directed tests, and four on store conflicts against the isolation cases.
The seeded sweep of whole clusters was not tried as a catcher, since a seed that catches a bug today meets other timing
tomorrow. It may well catch some of these.

| | planted | survived at first |
|---|---|---|
| device | 35 | 1 |
| gateway | 8 | 4 |
| replication | 19 | 2 |
| shard | 61 | 30 |
| all | 123 | 37 |

Every survivor now has a directed test. None of those tests found a fault in the product. The survivors were of four kinds:

- **Telling before the log has it.** A log that commits in a millisecond hides a missing wait. `TellingTest` stalls the log
  and checks each kind of message, both that it is held and that it then leaves.
- **Devices that change their minds.** The shard's stand-in gateway only ever said `ok`: no withdrawal, wipe, late vote or
  reordered sample. That is `VotesTest`. The gateway's tests had the same gap.
- **Rules that cover for each other.** The usual PMP and G2 cases pass with no lock on `none` at all, because their other
  lines conflict anyway. A case with `none` alone catches it. Likewise, firings that share an actuator stay in order
  without the rule that keeps a queue in order.
- **Narrow windows.** A vote sent before its sync got through 150 seeds of random faults, and a report sent before its sync
  failed only 2 of them. The wait for another shard's readings matters only between two renewals of the feed: the first test
  for it fell on a renewal and let the bug through, and it now starts at five offsets.

## Wrong guesses

- I expected a release to wait for its abort to be logged, and the test failed on the real code. It need not: a branch
  that is not prepared can be committed only by the leader that drops it. What must wait is a reader's release at a commit.
- Three of my bugs were badly made. Counting every vote as rejoined stalled recovery, and so was "caught" without any unsafe
  step. Putting off a follower's report by one task delayed it enough to look synced. Ignoring flash checksums hung the
  tests. All three were rewritten, and a hang does not count as a catch. Read why a test failed, not only that it did.
- For one rule on 26 or 120 actuators I guessed that a device would hear at most 12 wake calls. It heard up to 14. The case
  now uses 20, the bound in the gateway's own tests.
- A paused transaction does not hold its store counters, which are bound after the votes, so a rival simply goes first. The
  isolation cases therefore also run with a token taken from each bag, which has it bound early.

## Every bug

`checks/planted-bugs/bugs` has each one's rule, edit and test method.

| bug | caught by | at first |
|---|---|---|
| `device/unlocks-by-itself` | `ListeningTest` | caught |
| `device/reader-lets-go` | `SamplesTest` | caught |
| `device/speaks-before-flash` | `PowerCutTest` | caught |
| `device/publishes-under-lock` | `SamplesTest` | caught |
| `device/samples-overtake` | `SamplesTest` | caught |
| `device/locks-while-holding` | `SamplesTest` | caught |
| `device/locks-while-behind` | `SamplesTest` | caught |
| `device/no-withdrawal` | `SamplesTest` | caught |
| `device/withdrawal-forgotten` | `SamplesTest` | **survived** |
| `device/none-unguarded` | `SamplesTest` | caught |
| `device/fault-after-ok` | `SamplesTest` | caught |
| `device/faulty-says-ok` | `SamplesTest` | caught |
| `device/does-not-listen` | `ListeningTest` | caught |
| `device/locks-below-floor` | `CommitTest` | caught |
| `device/locks-finished-number` | `CommitTest` | caught |
| `device/floor-falls` | `CommitTest` | caught |
| `device/early-release-lost` | `CommitTest` | caught |
| `device/checkpoint-forgets-numbers` | `PowerCutTest` | caught |
| `device/checkpoint-forgets-held` | `PowerCutTest` | caught |
| `device/never-full` | `CommitTest` | caught |
| `device/out-of-order` | `CommitTest` | caught |
| `device/event-taken-twice` | `SamplesTest` | caught |
| `device/locked-event-expires` | `SamplesTest` | caught |
| `device/torn-record` | `PowerCutTest` | caught |
| `device/one-checkpoint-slot` | `PowerCutTest` | caught |
| `device/act-lost-in-power-cut` | `PowerCutTest` | caught |
| `device/heard-is-logged` | `SamplesTest` | caught |
| `device/any-welcome` | `JoinTest` | caught |
| `device/old-incarnation-logged` | `JoinTest` | caught |
| `device/old-rejoin` | `JoinTest` | caught |
| `device/old-epoch` | `JoinTest` | caught |
| `device/nonce-repeats` | `CommitTest` | caught |
| `device/no-budget` | `BatteryTest` | caught |
| `device/power-cut-refills` | `BatteryTest` | caught |
| `device/offer-answers-prepare` | `OfferTest` | caught |
| `gateway/obeys-deposed-leader` | `SessionTest` | caught |
| `gateway/skips-a-batch` | `SessionTest` | caught |
| `gateway/never-falls-silent` | `SessionTest` | caught |
| `gateway/presumes-abort` | `SessionTest` | **survived** |
| `gateway/acknowledges-samples` | `SessionTest` | caught |
| `gateway/swallows-withdrawal` | `SessionTest` | **survived** |
| `gateway/old-incarnation-heard` | `SessionTest` | **survived** |
| `gateway/replayed-join` | `SessionTest` | **survived** |
| `replication/trusts-any-rejoin` | `RejoinTest` | caught |
| `replication/unrejoined-vote-counts` | `RejoinTest` | caught |
| `replication/unrejoined-disk-counts` | `ScriptedPeersTest` | caught |
| `replication/vote-not-spent` | `ScriptedPeersTest` | caught |
| `replication/vote-repeated` | `ScriptedPeersTest` | caught |
| `replication/recovers-with-majority` | `RejoinTest` | caught |
| `replication/any-leader-recovers` | `ScriptedPeersTest` | caught |
| `replication/commits-on-half` | `LeadershipTest` | caught |
| `replication/earlier-term-by-count` | `ScriptedPeersTest` | caught |
| `replication/reports-before-sync` | `ScriptedPeersTest` | caught |
| `replication/leader-counts-unsynced` | `DiskFaultsTest` | caught |
| `replication/votes-before-sync` | `ScriptedPeersTest` | **survived** |
| `replication/failed-sync-ignored` | `DiskFaultsTest` | caught |
| `replication/damage-taken-for-a-tail` | `NodeLogTest` | **survived** |
| `replication/no-checksum` | `DiskFaultsTest` | caught |
| `replication/refusal-term-ignored` | `LeadershipTest` | caught |
| `replication/dead-leaders-fragments` | `SeededFaultsTest` | caught |
| `replication/lonely-leader-stays` | `LeadershipTest` | caught |
| `replication/override-keeps-old-log` | `RejoinTest` | caught |
| `shard/actuator-not-asked` | `FiringTest` | caught |
| `shard/withdrawal-ignored` | `VotesTest` | **survived** |
| `shard/broken-reading-ignored` | `VotesTest` | **survived** |
| `shard/variable-not-exact` | `VotesTest` | **survived** |
| `shard/vote-before-samples` | `FiringTest` | caught |
| `shard/stale-vote` | `FiringTest` | caught |
| `shard/old-ok-answers-new-ask` | `VotesTest` | **survived** |
| `shard/samples-out-of-order` | `VotesTest` | **survived** |
| `shard/floor-passes-pending` | `VotesTest` | **survived** |
| `shard/floor-passes-undecided` | `VotesTest` | **survived** |
| `shard/numbers-reused` | `VotesTest` | caught |
| `shard/prepare-before-log` | `TellingTest` | **survived** |
| `shard/commit-before-log` | `ClientTransactionTest` | caught |
| `shard/release-before-log` | `TellingTest` | **survived** |
| `shard/logged-before-log` | `TellingTest` | **survived** |
| `shard/answer-before-log` | `ClientTransactionTest` | caught |
| `shard/unknown-key-by-guess` | `TellingTest` | **survived** |
| `shard/stale-read` | `TellingTest` | **survived** |
| `shard/key-forgotten` | `ClientTransactionTest` | caught |
| `shard/pending-part-released` | `VotesTest` | **survived** |
| `shard/pending-part-not-resent` | `VotesTest` | **survived** |
| `shard/wiped-vote-counts` | `VotesTest` | **survived** |
| `shard/snapshot-skips-prepared` | `VotesTest` | **survived** |
| `shard/snapshot-settles-nothing` | `VotesTest` | caught |
| `shard/old-incarnation-votes` | `VotesTest` | **survived** |
| `shard/undecided-outlives-leader` | `ClientTransactionTest` | caught |
| `shard/serves-before-takeover` | `TellingTest` | **survived** |
| `shard/abort-by-guess` | `TellingTest` | **survived** |
| `shard/settled-by-guess` | `TellingTest` | **survived** |
| `shard/delivery-before-log` | `TellingTest` | caught |
| `shard/ok-before-prepared` | `TellingTest` | caught |
| `shard/prepared-gives-up` | `TellingTest` | caught |
| `shard/prepared-not-inherited` | `TellingTest` | caught |
| `shard/commit-without-token` | `TellingTest` | caught |
| `shard/log-trusts-scheduler` | `ShardStateTest` | **survived** |
| `shard/decided-before-predecessor` | `ClientTransactionTest` | caught |
| `shard/outlives-predecessor` | `ClientTransactionTest` | caught |
| `shard/reader-does-not-block` | `IsolationTest` | caught |
| `shard/none-does-not-block` | `IsolationTest` | **survived** |
| `shard/none-trusts-undecided-get` | `IsolationTest` | **survived** |
| `shard/put-visible-early` | `IsolationTest` | caught |
| `shard/younger-never-gives-way` | `ClientTransactionTest` | caught |
| `shard/room-retaken` | `ClientTransactionTest` | caught |
| `shard/token-bound-late` | `ClientTransactionTest` | caught |
| `shard/feed-not-awaited` | `FiringTest` | **survived** |
| `shard/events-out-of-order` | `FiringTest` | **survived** |
| `shard/fired-not-logged` | `FiringTest` | caught |
| `shard/ended-match-commits` | `FiringTest` | caught |
| `shard/identity-is-name` | `FiringTest` | caught |
| `shard/edit-keeps-firing` | `FiringTest` | caught |
| `shard/expired-event-fires` | `VotesTest` | **survived** |
| `shard/never-halts` | `ClientTransactionTest` | caught |
| `shard/epoch-reused` | `TellingTest` | **survived** |
| `shard/any-gateway` | `TellingTest` | **survived** |
| `shard/silent-device-holds-on` | `ClientTransactionTest` | caught |
| `shard/silent-device-wakes-all` | `VotesTest` | caught |
| `shard/sleeper-not-met` | `FieldTest` | **survived** |
| `shard/overload-unbounded` | `ClientTransactionTest` | **survived** |
| `shard/lapsed-offer-counts` | `OfferTest` | caught |
| `shard/offer-age-ignored` | `OfferTest` | caught |
| `shard/offer-takes-for-a-reader` | `OfferTest` | caught |

## The six that survived until 0.4.0

Each had been caught once. Later work then put a second defence in front of its rule, or moved the rule, and its test went on passing.

| bug | why its test passed | what catches it now |
|---|---|---|
| `commits/follow-up-is-rationed` | Failures now open a breaker, and no longer use the ration. | The device answers `budget`. |
| `commits/any-swap-excuses` | The room's truth finds the same repeat. | A firing that owns up to a doubt, about which the room is not asked. |
| `edits/test-below-hides-a-fault` | The random lines did not meet the case. | A division above an `if` and a command, written out. |
| `gateway/clocks-seconds-apart` | A stamp that is not proven to be this gateway's is distrusted anyway. | The clocks in the two gateways' briefings are compared. |
| `gateway/asked-instead-of-welcomed` | The join is no longer starved, only later: by up to 1.3 s in 80 tries. | The first frame after the join must have the challenge. |
| `shard/lagging-copy-ends-cascade` | Not traced. | Two tests that lose a feed, one for each kind of trigger, each with a bug of its own. |

**A wrong guess.** The last was first taken for dead code in `QueueTrigger`, on the ground that a rule's home is the building of its first bag, and was deleted. All 684 tests of the shard
passed, since their fixture places rules so. But `RuleHomes` may place a rule elsewhere, and three simulated cases failed. A surviving bug is no proof that its code is dead.

## The whole set before 0.5.0

All 1,138 entries were run at `c96841010`, in about 45 minutes on eight cores that had other work. Some 300 had been added or rewritten and never run.

| at first | entries |
|---|---|
| caught | 1,102 |
| survived | 28 |
| did not compile | 2 |
| not tried, since their tests outlasted five minutes | 6, of which 2 then survived |

Each of those 36 has since been caught, except `overload/passed-request-counts-as-new`. That was deleted: since latches, no request's age decides whether it undoes a
`safety` command. No survivor showed a fault in the product, and no product code was deleted. Eight entries were added, for the intake and for devices that are out of service.

Of the 14 that survived in 0.4.1, `commits/lost-count-passes-as-whole` had gone with its code, and `radio/window-waits-for-the-channel` was caught as it stood. The other twelve are among the 36.

Both [checks of the shard](two-checks-of-the-shard.md) catch omissions. The comparison of states catches `lifecycle/leaders-copy-forgets-a-field` and
`lifecycle/leader-keeps-a-fact-to-itself`. The disturbed scenarios catch six more of `lifecycle/`: two with a failover, one with a snapshot and three with a rename.

**Why they survived.** Nearly all had met a second defence.

| bug | why its test passed | what catches it now |
|---|---|---|
| `device/speaks-before-flash` | A short lock is written in less time than its vote takes to send. | A long part, and a power cut at its write. |
| `device/old-rejoin`, `device/any-welcome`, `edits/numbers-by-name`, `edits/counters-by-name` | Protocol 5 refuses a recorded frame before these rules see it. | The old item in a new frame; the numbers themselves. |
| `recovery/first-epoch-is-one` | The gateway remembers its epochs. | A gateway that remembers nothing. |
| `recovery/founded-unheard`, `restoring/founders-differ` | The check for unlisted coordinators refuses too. | An operator who has waived that; founders that differ only in `--replicas`. |
| `recovery/witnesses-by-the-old-directory` | The node waits anyway, for its line. | Whom it says that it waits for. This is weaker than a lost commit. |
| `sites/put-outruns-its-bag` | The put makes the bag, and the edit adopts it. | A bag with a first tuple, which that loses. |
| `starts/any-shard-starts-a-stage` | The home carries out a stage that spans buildings. | A timed stage wholly in another building. |
| `commits/search-keeps-no-bag-still`, `commits/next-attempt-keeps-no-bag-still`, `commits/search-shuts-out-far-writers` | After a second, batches of choices outrun the writers. | Searches that are too short for batches; a writer that needs votes. |
| `commits/else-lets-go-of-its-choice` | The rival also met the `else` in another bag, or the search's own dead end. | A wider line below the `get`, and the order of the two decisions. |
| `commits/alternatives-see-commits-out-of-order` | A late feed is put in its place. | A feed that never comes. |
| `commits/follow-up-is-rationed` | The first command after `budget` always goes. | The staged commit is that first one. |
| `firing/long-pause` | A silent device is only probed, and that pause is another. | Refusals from another building's device. |
| `progress/giving-way-is-a-failure`, `shard/one-cause-for-all-other-buildings`, `device/smoke-queues-behind-a-restless-point` | The simulated cases hardly differed with the bug. | A directed test each, in the shard or the device. |
| `progress/late-lines-are-not-scouted` | The bug spent 0.06 to 0.1 days, under a limit of 0.1. | A limit of 0.03. The product spends 0.016. |
| `connectors/overdue-hides-health` | Faults have left that branch. | A low battery. |
| `drives/revision-shuffles-points` | Not traced. | A test of `Nameplate` alone. |
| `bacnet/override-refuses-every-level`, `recovery/hung-founder-is-waited-for` | The first has a second defence at `safety`. The second was not traced. | Other tests that existed. |

**Three are caught only because the bug was widened.** No test tells their first edit alone from the product, so each now removes every defence of its rule.
For that, an entry may edit several classes.

- `shard/takes-a-later-equal-event`. `MatchTrigger` cancels a firing whose values have changed. In some 40 arrangements of bags, rivals and moments, `Trigger.withoutTaken` made no difference. It may be dead, but
  it may still matter where alternatives or names choose another tuple than the oldest, so it stays.
- `gateway/last-voter-is-forgotten`. The members of a crowd are also called when their commit first comes. It took a loss of 25% to show even both edits, in one crowd of five.
- `matches/resume-forgets-a-debt`. Three places restore the debt, and the test passed with either of two pairs gone.

**Later changes.** Entries that were new or whose class had changed were run again: 133 at `c7d5a3ea4`, and 58 at `aa89a4b94`. The others were not, though what they rest on had changed too.
One survived, `progress/frozen-gateway-only-calls`, and is the fourth to be widened. `Air.learnsOfCallsTooLate` now also holds for a gateway that is behind, and `OutcomeSender.MOST_LAPSES` then made no
difference in 11 mixes of late timers and late reports. It may be dead too.

Seven bugs are caught by a test's own time limit, as when an answer never comes.

**The runner.** One failing control used to stop the whole run. Now only its own bugs are `NOT TRIED`. Running each control when it was first needed was worse: jobs stood idle behind a long one, so they
run first again. Leaving out the verification of classes cut a short test from about 2.0 to 1.5 s of processor time. Most of the time goes to a few long tests. One of them was the fixture's fault:
`TestGateway` kept every probe of a mute device, and an hour of those took over five minutes to play. Its whole class now takes 17 s.
