# Design decisions

`journal/index` writes this page.

## Alarms and records

- [The life of an alarm](alarms-and-records/alarm-life.md)
- [Names and measurements in a rule's alarms](alarms-and-records/alarm-names.md)
- [Keeping the audit and the trends](alarms-and-records/audit-and-trends.md)
- [An audit trail that outlives disks](alarms-and-records/audit-trail.md)
- [Limit alarms, routes and the shelf](alarms-and-records/limit-alarms.md)

## Background

- [The baseline](background/baseline.md)
- [What we assume of libraries, and of input](background/library-assumptions.md)
- [What is a limit, and not a bug](background/limits.md)
- [Prior work](background/prior-work.md)

## Devices

- [Rationing waste, not work](devices/battery-ration.md)
- [One breaker in place of blame](devices/breaker.md)
- [The chip's own garbage collector](devices/chip-heap.md)
- [The firmware as an image for a Cortex-M4](devices/chip-image.md)
- [The cold start](devices/cold-start.md)
- [The device's flash, and acting exactly once](devices/device-flash.md)
- [Missing a device within a minute](devices/heartbeats.md)
- [The journal on NOR flash](devices/nor-flash.md)
- [What a device and its site must agree on](devices/point-identity.md)

## Holds and stages

- [Going ahead without a device](holds-and-stages/absent-devices.md)
- [An output has one future](holds-and-stages/an-output-has-one-future.md)
- [A later stage keeps its votes](holds-and-stages/held-stages.md)
- [Holds, and all or nothing in the plant](holds-and-stages/holds-and-all-or-nothing.md)
- [What `rd` sees of a held actuator](holds-and-stages/holds.md)
- [Interlocks](holds-and-stages/interlocks.md)
- [One output, and one judge](holds-and-stages/one-output-one-judge.md)
- [A stage that waits for a sensor](holds-and-stages/proof.md)
- [Room for owed work](holds-and-stages/room-for-owed-work.md)
- [A `safety` put latches its output](holds-and-stages/safety-latch.md)
- [One start for the timed holds of a stage](holds-and-stages/shared-starts.md)
- [The radio's share of a later stage](holds-and-stages/stage-radio.md)
- [A waiting stage is judged in its turn](holds-and-stages/stages-in-their-turn.md)
- [How `then` delivers its later stages](holds-and-stages/then.md)
- [Tuning the radio for stages](holds-and-stages/tuning-the-ordered-campus.md)

## Interfaces

- [A console that operates](interfaces/console-operations.md)
- [The console, batteries and the MQTT bridge](interfaces/console.md)
- [The API and its client](interfaces/http-api.md)
- [Looking must not hold a leader up](interfaces/looking-never-hurts.md)
- [The manual gives each fact one home](interfaces/one-home-for-each-fact.md)
- [People and scopes](interfaces/people-and-scopes.md)
- [Commands within a second](interfaces/quick-commands.md)
- [One budget for all responses](interfaces/response-room.md)
- [Shutting out a thief](interfaces/revocation.md)
- [Loops, connections and TLS](interfaces/transport.md)

## Measuring

- [Waits to the last stage, and figures that outlast a leader](measuring/daily-figures.md)
- [Being fair to etcd](measuring/etcd-comparison.md)
- [Measuring what a firing costs, and pooling the radio's figures](measuring/measuring-tools.md)
- [Separate machines](measuring/separate-machines.md)

## Overload

- [One huge building, and a busy leader](overload/busy-leader.md)
- [The collapse was congestion](overload/congestion.md)
- [Admitting work at its source](overload/credits.md)
- [Falling behind without collapsing](overload/falling-behind.md)
- [One intake for a leader's time](overload/one-intake.md)
- [A penalty ends with its cause](overload/penalties.md)

## Processor time

- [What a cold coordinator spends, and the levers that were left](processor-time/cold-coordinators.md)
- [Where the coordinators' time goes](processor-time/coordinator-time.md)
- [The gateways' processor time](processor-time/gateway-time.md)
- [The leader's time for a firing](processor-time/leader-time.md)
- [The node's time: all but the leader's thread](processor-time/node-time.md)
- [Making real processes as good as the simulation](processor-time/real-processes.md)
- [References in place of names](processor-time/references-to-bags.md)
- [Buildings rest](processor-time/rest.md)
- [Run to completion](processor-time/run-to-completion.md)
- [A shorter path for a firing](processor-time/shorter-firing.md)
- [The campus on two cores](processor-time/small-coordinators.md)

## Radio

- [Turns in a cell, and rounds that cannot fit](radio/channel-turns.md)
- [A radio on which frames collide](radio/contended-radio.md)
- [A far crowd's votes are drawn by calls](radio/gathering-a-crowds-votes.md)
- [The second radio protocol](radio/lean-radio.md)
- [Each life of a device marks its frames](radio/marked-lives.md)
- [Frames: whole numbers, and two kinds of key](radio/radio-frames.md)
- [The radio scheduler](radio/radio-scheduler.md)
- [The wake call asks for the vote](radio/ready-at-a-call.md)
- [`plan` refuses a rule that its cell cannot carry reliably](radio/refusing-wide-rules.md)
- [Safety rules in a full cell](radio/right-of-way.md)
- [The report carries the sensor's vote](radio/vote-in-the-report.md)
- [The worst links, and the way to the radio's limit](radio/worst-links.md)

## Replication

- [Slow, lossy and half-connected machines](replication/bad-days.md)
- [The cluster version](replication/cluster-version.md)
- [Coming back: a power cut of all, and a take-over](replication/coming-back.md)
- [Events that never expire, through a pause or a restore](replication/events-through-an-epoch.md)
- [Failing over before a room changes again](replication/failover.md)
- [A cell goes to the gateway that serves it better](replication/gateway-choice.md)
- [A table of stored state against lifecycle paths](replication/lifecycle-table.md)
- [A time is measured, or unknown](replication/measured-time.md)
- [How much of MicroRaft is used](replication/microraft-adapter.md)
- [New epochs, backups and replaced devices](replication/new-epochs-and-backups.md)
- [A starved node still hands over at once](replication/patient-heirs.md)
- [Rejoining and recovery are one quorum rule](replication/rejoin-and-recovery.md)
- [One plain log for each node](replication/replication-log.md)
- [Rolling only from 0.3.0](replication/rolling-only-from-0.3.0.md)
- [Rolling only from 0.4.1](replication/rolling-only-from-0.4.1.md)
- [Fewer waits for the log](replication/slow-logs.md)
- [What a witness said is kept, and counts against the whole disk](replication/what-a-witness-said.md)

## Rules

- [Bag indexes](rules/bag-indexes.md)
- [The dates and order of events](rules/dates-and-order-of-events.md)
- [One place says how far a sensor counts](rules/disbelieved-sensors.md)
- [A reset that was pressed too soon](rules/early-events.md)
- [A cascade's length is logged where it waits](rules/logged-cascades.md)
- [One timeline decides when a rule fires](rules/match-timeline.md)
- [Matches that end unfired, and moments of the day](rules/missed-matches.md)
- [One record for each rule](rules/one-record-for-each-rule.md)
- [Only a seen reading ends a match](rules/only-a-seen-reading-ends-a-match.md)
- [Naming a point by its label](rules/points-by-label.md)
- [The rule parser](rules/rule-parser.md)
- [Tests of a site's rules](rules/rule-tests.md)
- [Small rule words, health and alarms](rules/rule-words-and-health.md)
- [Aggregates, loops and settings are store bags](rules/sequences-as-store-bags.md)
- [What a summary of skipped readings means](rules/skipped-readings.md)
- [A timeline keeps true times across an edit](rules/true-times-across-an-edit.md)

## Several sites

- [A coordinator talks only to its partners](several-sites/partners.md)
- [Sites and machine rooms](several-sites/places.md)
- [Transactions between sites](several-sites/puts-between-sites.md)
- [A site that works alone](several-sites/site-alone.md)

## Site edits

- [The catalog, and living without it](site-edits/catalog.md)
- [Edits that disarm a safety rule or lose tuples](site-edits/edits-that-do-harm.md)
- [Importing point lists](site-edits/importing.md)
- [What is owed outlasts an edit](site-edits/owed-work-through-edits.md)
- [Reading sites](site-edits/site-tables.md)
- [What a rule becomes in an edit](site-edits/succession-of-rules.md)

## Testing

- [Checks that were changed to accept more](testing/changed-checks.md)
- [Checking failing plant from the manual](testing/checks-of-failing-plant.md)
- [Checks that do not share the guards' mistakes](testing/checks-of-the-plant.md)
- [Where CI's time went](testing/ci-time.md)
- [Four excuses that could hide a wrong answer](testing/four-excuses-removed.md)
- [The independent check](testing/independent-check.md)
- [Judging matches by the room](testing/match-oracle.md)
- [An oracle that is fed commits and no deliveries](testing/oracle-of-committed-values.md)
- [A CI that uses its machine](testing/parallel-ci.md)
- [Planted bugs](testing/planted-bugs.md)
- [Running a cluster as processes](testing/process-runner.md)
- [The simulation charges for processor time](testing/processor-model.md)
- [Modelling the commit protocol](testing/protocol-model.md)
- [Seeded simulation](testing/seeded-simulation.md)
- [Simulated hardware: reading the model where it is silent](testing/simulated-hardware.md)
- [The test bench, apart from the product](testing/test-bench-apart.md)
- [Two checks for what a leader keeps to itself](testing/two-checks-of-the-shard.md)
- [Checks that are strict and still sound](testing/verification.md)
- [A judge for wired equipment](testing/wired-oracle.md)

## Transactions

- [A bag that turned everyone away](transactions/blocked-bag.md)
- [A door that counts in another building](transactions/busy-doors.md)
- [Hot tuples: chain, do not queue](transactions/hot-tuples.md)
- [The answers for keys on disk](transactions/keys-on-disk.md)
- [Kinds of work, and a branch's state](transactions/kinds-of-work.md)
- [The leader schedules against what it has proposed](transactions/leader-state.md)
- [A round's states, and the commit path's invariants](transactions/round-states.md)
- [Values that go to actuators](transactions/sent-values.md)
- [One vote for many readers, and votes that age one by one](transactions/shared-votes.md)

## Wired equipment

- [The proxy writes only over values that it can account for](wired-equipment/accounting-for-registers.md)
- [BACnet controllers as participants](wired-equipment/bacnet-client.md)
- [Rouse as a BACnet device](wired-equipment/bacnet-server.md)
- [BACnet writes are judged at their commit, and each request runs](wired-equipment/bacnet-writes-are-judged-at-their-commit.md)
- [Showing where a drive stands, and handing it back](wired-equipment/handing-back-a-drive.md)
- [One queue for each Modbus bridge](wired-equipment/modbus-bridge-queue.md)
- [Wired equipment that votes](wired-equipment/modbus-equipment.md)
- [Devices over MQTT](wired-equipment/mqtt-devices.md)
- [Reports over MQTT go by their time](wired-equipment/mqtt-reports-go-by-their-time.md)
- [Readings for safety go first on a busy gateway](wired-equipment/safety-readings-go-first.md)
- [Wired equipment with 2,000 points](wired-equipment/wired-equipment-of-many-points.md)
- [Wired outputs are reconciled, and not queued](wired-equipment/wired-reconciler.md)
