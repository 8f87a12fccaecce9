# Journal

Each design entry describes a problem, the options that were tried, their measurements and the choice that was made. Each
bug entry says how the bug showed, its cause and its fix. Entries describe the project as it was when they were written;
[the manual](../README.md#documentation) describes it now. When you add an entry, add one line for it here.

## Design decisions

### Background

- [Prior work](prior-work.md)
- [The baseline](baseline.md)
- [What we assume of libraries, and of input](library-assumptions.md)
- [What is a limit, and not a bug](limits.md)

### Rules and matches

- [The rule parser](rule-parser.md)
- [Small rule words, health and alarms](rule-words-and-health.md)
- [Bag indexes](bag-indexes.md)
- [One timeline decides when a rule fires](match-timeline.md)
- [Matches that end unfired, and moments of the day](missed-matches.md)
- [What a summary of skipped readings means](skipped-readings.md)
- [Aggregates, loops and settings are store bags](sequences-as-store-bags.md)
- [Tests of a site's rules](rule-tests.md)
- [Only a seen reading ends a match](only-a-seen-reading-ends-a-match.md)
- [A cascade's length is logged where it waits](logged-cascades.md)
- [One record for each rule](one-record-for-each-rule.md)
- [A timeline keeps true times across an edit](true-times-across-an-edit.md)
- [A reset that was pressed too soon](early-events.md)
- [Naming a point by its label](points-by-label.md)

### Transactions

- [The leader schedules against what it has proposed](leader-state.md)
- [Hot tuples: chain, do not queue](hot-tuples.md)
- [A bag that turned everyone away](blocked-bag.md)
- [A door that counts in another building](busy-doors.md)
- [One vote for many readers, and votes that age one by one](shared-votes.md)
- [Values that go to actuators](sent-values.md)
- [The answers for keys on disk](keys-on-disk.md)
- [A round's states, and the commit path's invariants](round-states.md)
- [Kinds of work, and a branch's state](kinds-of-work.md)

### Holds, stages and interlocks

- [How `then` delivers its later stages](then.md)
- [What `rd` sees of a held actuator](holds.md)
- [Holds, and all or nothing in the plant](holds-and-all-or-nothing.md)
- [One start for the timed holds of a stage](shared-starts.md)
- [Interlocks](interlocks.md)
- [A `safety` put latches its output](safety-latch.md)
- [One output, and one judge](one-output-one-judge.md)
- [Going ahead without a device](absent-devices.md)
- [A later stage keeps its votes](held-stages.md)
- [A stage that waits for a sensor](proof.md)
- [The radio's share of a later stage](stage-radio.md)

### The radio

- [Frames: whole numbers, and two kinds of key](radio-frames.md)
- [The radio scheduler](radio-scheduler.md)
- [The report carries the sensor's vote](vote-in-the-report.md)
- [The wake call asks for the vote](ready-at-a-call.md)
- [The second radio protocol](lean-radio.md)
- [Turns in a cell, and rounds that cannot fit](channel-turns.md)
- [Safety rules in a full cell](right-of-way.md)
- [A radio on which frames collide](contended-radio.md)
- [The worst links, and the way to the radio's limit](worst-links.md)
- [Each life of a device marks its frames](marked-lives.md)
- [A far crowd's votes are drawn by calls](gathering-a-crowds-votes.md)
- [`plan` refuses a rule that its cell cannot carry reliably](refusing-wide-rules.md)

### Devices and batteries

- [The device's flash, and acting exactly once](device-flash.md)
- [What a device and its site must agree on](point-identity.md)
- [Missing a device within a minute](heartbeats.md)
- [Rationing waste, not work](battery-ration.md)
- [One breaker in place of blame](breaker.md)
- [The cold start](cold-start.md)
- [The chip's own garbage collector](chip-heap.md)
- [The firmware as an image for a Cortex-M4](chip-image.md)
- [The journal on NOR flash](nor-flash.md)

### Wired equipment

- [Wired equipment that votes](modbus-equipment.md)
- [Wired outputs are reconciled, and not queued](wired-reconciler.md)
- [One queue for each Modbus bridge](modbus-bridge-queue.md)
- [Showing where a drive stands, and handing it back](handing-back-a-drive.md)
- [Wired equipment with 2,000 points](wired-equipment-of-many-points.md)
- [BACnet controllers as participants](bacnet-client.md)
- [Rouse as a BACnet device](bacnet-server.md)
- [Devices over MQTT](mqtt-devices.md)
- [The proxy writes only over values that it can account for](accounting-for-registers.md)
- [BACnet writes are judged at their commit, and each request runs](bacnet-writes-are-judged-at-their-commit.md)
- [Reports over MQTT go by their time](mqtt-reports-go-by-their-time.md)

### Site files and edits

- [Reading sites](site-tables.md)
- [Importing point lists](importing.md)
- [Edits that disarm a safety rule or lose tuples](edits-that-do-harm.md)
- [The catalog, and living without it](catalog.md)
- [What a rule becomes in an edit](succession-of-rules.md)

### Alarms and records

- [The life of an alarm](alarm-life.md)
- [Limit alarms, routes and the shelf](limit-alarms.md)
- [An audit trail that outlives disks](audit-trail.md)
- [Keeping the audit and the trends](audit-and-trends.md)
- [Sweeps of the soak after 0.4.0](sweeps-after-0.4.0.md)
- [Which of the checks' excuses the promises allow](audit-of-excuses.md)
- [Names and measurements in a rule's alarms](alarm-names.md)

### Replication and recovery

- [How much of MicroRaft is used](microraft-adapter.md)
- [One plain log for each node](replication-log.md)
- [Fewer waits for the log](slow-logs.md)
- [Rejoining and recovery are one quorum rule](rejoin-and-recovery.md)
- [Failing over before a room changes again](failover.md)
- [Slow, lossy and half-connected machines](bad-days.md)
- [Coming back: a power cut of all, and a take-over](coming-back.md)
- [New epochs, backups and replaced devices](new-epochs-and-backups.md)
- [The cluster version](cluster-version.md)
- [Rolling only from 0.3.0](rolling-only-from-0.3.0.md)
- [A table of stored state against lifecycle paths](lifecycle-table.md)
- [A time is measured, or unknown](measured-time.md)
- [A cell goes to the gateway that serves it better](gateway-choice.md)
- [Rolling only from 0.4.1](rolling-only-from-0.4.1.md)

### Several sites

- [Sites and machine rooms](places.md)
- [A site that works alone](site-alone.md)
- [Transactions between sites](puts-between-sites.md)
- [A coordinator talks only to its partners](partners.md)
- [A health system on separate machines](health-system-at-scale.md)

### Processor time

- [Making real processes as good as the simulation](real-processes.md)
- [Run to completion](run-to-completion.md)
- [Where the coordinators' time goes](coordinator-time.md)
- [The leader's time for a firing](leader-time.md)
- [The gateways' processor time](gateway-time.md)
- [The campus on two cores](small-coordinators.md)
- [Buildings rest](rest.md)
- [What the fixes of wrong answers cost the main job](cost-of-the-right-answers.md)
- [References in place of names](references-to-bags.md)
- [The node's time: all but the leader's thread](node-time.md)
- [A shorter path for a firing](shorter-firing.md)

### Overload

- [One huge building, and a busy leader](busy-leader.md)
- [Falling behind without collapsing](falling-behind.md)
- [Admitting work at its source](credits.md)
- [The collapse was congestion](congestion.md)
- [A penalty ends with its cause](penalties.md)
- [One intake for a leader's time](one-intake.md)

### API, console and security

- [The API and its client](http-api.md)
- [One budget for all responses](response-room.md)
- [The console, batteries and the MQTT bridge](console.md)
- [Looking must not hold a leader up](looking-never-hurts.md)
- [Commands within a second](quick-commands.md)
- [Loops, connections and TLS](transport.md)
- [Shutting out a thief](revocation.md)
- [People and scopes](people-and-scopes.md)
- [A console that operates](console-operations.md)

### Testing

- [Checks that are strict and still sound](verification.md)
- [Seeded simulation](seeded-simulation.md)
- [Judging matches by the room](match-oracle.md)
- [A judge for wired equipment](wired-oracle.md)
- [The independent check](independent-check.md)
- [Checks that were changed to accept more](changed-checks.md)
- [Planted bugs](planted-bugs.md)
- [Modelling the commit protocol](protocol-model.md)
- [Simulated hardware: reading the model where it is silent](simulated-hardware.md)
- [The simulation charges for processor time](processor-model.md)
- [Running a cluster as processes](process-runner.md)
- [The test bench, apart from the product](test-bench-apart.md)
- [A CI that uses its machine](parallel-ci.md)
- [Checks that do not share the guards' mistakes](checks-of-the-plant.md)
- [The first hunt and fixes after 0.4.0](hunt-after-0.4.0.md)
- [The second hunt and fixes after 0.4.0](second-hunt-after-0.4.0.md)
- [The third hunt after 0.4.0, and the work on time limits](third-hunt-after-0.4.0.md)
- [An independent test of the upgrade to 0.4.1](upgrade-test-before-0.4.1.md)
- [The last hunt before 0.4.1](last-hunt-before-0.4.1.md)
- [Four excuses that could hide a wrong answer](four-excuses-removed.md)
- [Is the check of latches as strict as the old one?](latch-check-confirmed.md)
- [Are the tests that 0.5.0 changed as strict as before?](changed-tests-reviewed.md)
- [Two checks for what a leader keeps to itself](two-checks-of-the-shard.md)
- [An attempt to break the latch, and a second look at three limits](breaking-the-latch.md)
- [Closing the wrong answers of 0.4.1](closing-the-wrong-answers.md)
- [Trying to break the fixes for bad days](breaking-the-bad-day-fixes.md)
- [A second review of changed tests](changed-tests-reviewed-again.md)
- [Breaking the shard's new records](breaking-the-shards-records.md)
- [The shard's records, the first bad days, and the chip](records-bad-days-and-the-chip.md)
- [Trying to break proofs, `if able`, out of service, early events and labels](breaking-failing-plant.md)
- [Trying to break held stages](breaking-held-stages.md)
- [Trying to break the intake and the node's threads](breaking-the-intake.md)
- [A review of the tests that changed with held stages and failing plant](changed-tests-of-stages-and-plant.md)
- [Checking failing plant from the manual](checks-of-failing-plant.md)
- [Held stages, failing plant, and the shard's speed](stages-plant-and-speed.md)

### Measuring

- [Measuring what a firing costs, and pooling the radio's figures](measuring-tools.md)
- [Being fair to etcd](etcd-comparison.md)
- [Separate machines](separate-machines.md)
- [Runs on separate machines before 0.4.0](earlier-deployments.md)
- [Benchmarks before 0.4.0](earlier-benchmarks.md)
- [Measuring the finished whole](final-runs.md)
- [Where the time goes](where-the-time-goes.md)
- [Waits to the last stage, and figures that outlast a leader](daily-figures.md)
- [The health system with held stages](health-system-with-held-stages.md)
- [Timing held stages and the shorter firing against 0.4.1](timing-stages-and-speed.md)

## Bugs

[Known issues](../docs/reference/known-issues.md) lists those that are still open.

### Alarms, health and records

- [Acknowledging deleted an alarm whose cause lasted](bug-ack-clears-a-live-alarm.md)
- [An acknowledged level hid its own return](bug-acknowledged-level-hides-its-return.md)
- [A room's alarm closed when its rule fired for another room](bug-alarm-closes-when-its-rule-names-another-room.md)
- [An alarm's id was given out again after a restore or a forced recovery](bug-alarm-ids-are-used-again.md)
- [A fridge that was warm during a gateway's outage raised nothing](bug-alarm-lost-in-gateway-outage.md)
- [An alarm that named two zones was shown to neither](bug-alarm-naming-two-zones-reaches-neither.md)
- [The alarm of a rule with alternatives ended while its match lasted](bug-alarm-of-alternatives-ends-at-once.md)
- [`rouse alarms` exited with 0 while a building was down](bug-alarms-exits-0-without-a-building.md)
- [The history had no hold's priority, owner or length (fixed)](bug-audit-drops-hold-details.md)
- [A hole in the audit spreads to new disks](bug-audit-hole-spreads-to-new-disks.md)
- [The audit lacked some failures of `manual` and `safety` work](bug-audit-lacks-failures.md)
- [A dead device that came back into service showed `ok`](bug-back-in-service-revives-a-dead-device.md)
- [`cluster-down` takes seven seconds](bug-cluster-down-takes-seven-seconds.md)
- [An outage of the coordinators hid an excursion](bug-coordinator-outage-hides-an-excursion.md)
- [Daily rows of a trend slipped by an hour](bug-daily-trend-slips-after-summer-time.md)
- [A damaged date in the history hides commits](bug-damaged-history-date-hides-commits.md)
- [A damaged newest audit file passes for a whole audit](bug-damaged-newest-audit-file-passes-for-whole.md)
- [The alarm for a dead detector missed a fire that came late](bug-dead-detector-alarm-misses-a-late-fire.md)
- [A cell with a dead radio stayed healthy](bug-dead-radio-stays-ok.md)
- [Disks filled with no warning](bug-disks-fill-without-warning.md)
- [An edited escalation misses an open alarm](bug-edited-escalation-misses-an-open-alarm.md)
- [Elections kept a dead device healthy](bug-election-resets-heartbeat.md)
- [A coordinator on an empty disk cleared every alarm](bug-empty-coordinator-clears-all-alarms.md)
- [An escalation's route was told that a recurring alarm had cleared](bug-escalation-route-gets-a-false-cleared.md)
- [Failed writes pushed the history out](bug-failed-history-writes-push-out-the-history.md)
- [Each change of leader posted the alarm of a dead radio as cleared](bug-failover-clears-radio-alarm.md)
- [A failover closed the alarm of a rule that waited to fire again](bug-failover-closes-a-live-alarm.md)
- [The status lacks some alarms after a change of leader](bug-failover-hides-noticed-alarms.md)
- [A probe that breaks in another building ends a rule's alarm](bug-far-broken-probe-ends-an-alarm.md)
- [A coordinator would stop rather than delete routine history](bug-full-disk-stops-for-history.md)
- [A high alarm stayed active in the low limit's deadband](bug-high-alarm-stays-in-the-low-deadband.md)
- [A step of the clock hid decisions](bug-history-clock-step.md)
- [The history's export stopped at its limit without a word](bug-history-export-cut-in-silence.md)
- [A command whose output could not be written exited with 0](bug-history-export-on-a-full-disk-exits-0.md)
- [Changing members or disks lost the history](bug-history-lost-by-member-add.md)
- [The history listed lost commits after forcing](bug-history-wrong-after-forcing.md)
- [A replay of much audit can exhaust the heap](bug-large-audit-fills-the-heap-at-a-restart.md)
- [A late timed match was silent while its rule waited for a device's health](bug-late-timed-match-in-a-health-wait-is-silent.md)
- ["May have missed a match" is raised though no detector died (meant)](bug-live-detector-is-called-silent.md)
- [A power cut took the news of a lost event](bug-lost-event-unreported.md)
- [Readings that 0.4.0 logged under a wrong date stay hidden](bug-misdated-trends-of-0-4-0-stay-hidden.md)
- [A missing audit file passes for a whole audit](bug-missing-audit-file-passes-for-whole.md)
- [One full disk hides trends that others hold](bug-one-full-disk-hides-trends-that-others-hold.md)
- [An outage made an old reading look new](bug-outage-makes-an-old-reading-look-new.md)
- [A `fault` was reported as cleared when its part became overdue](bug-overdue-alarm-clears-fault.md)
- [An `overflow` alarm could never be ended](bug-overflow-alarm-never-clears.md)
- [An alarm that opened again escalated at once](bug-reopened-alarm-escalates-at-once.md)
- [A bed that called again hid under its acknowledged alarm](bug-returning-bed-hides-under-its-old-alarm.md)
- [A zone's route got an all-clear when its gateway died](bug-route-gets-all-clear-when-its-gateway-dies.md)
- [A role on one zone did not see that its building was paused](bug-scope-hides-paused-alarm.md)
- [A shared gateway's alarm reached one of its two buildings](bug-shared-cell-alarm-misses-a-route.md)
- [A shelved alarm calls again with a new reading (open)](bug-shelved-alarm-calls-with-a-new-reading.md)
- [Shelving one alarm silenced all of its rule's](bug-shelving-one-alarm-silences-others.md)
- [Small files pushed the history out](bug-small-files-push-out-the-history.md)
- [A fridge that froze hid under its acknowledged "too warm"](bug-too-cold-hides-under-too-warm-alarm.md)
- [A trend lacked two commands from another building](bug-trend-lacks-far-commands.md)
- [The trend of a point with many dots is not found](bug-trend-of-a-dotted-point-is-not-found.md)
- [Trends freeze after a clock is put right](bug-trends-freeze-after-a-clock-is-put-right.md)
- [Trends were out of order under load](bug-trends-out-of-order-under-load.md)
- [Trends under a clock that was ahead](bug-trends-under-a-clock-that-was-ahead.md)
- [A ward got an all-clear when its gateway died](bug-ward-gets-all-clear-when-its-gateway-dies.md)
- [A webhook's alarms share the id null](bug-webhook-alarms-share-a-null-id.md)
- [A webhook took a rerouted alarm for cleared](bug-webhook-clears-a-rerouted-live-alarm.md)
- [A receiver was left believing that an active alarm was shelved](bug-webhook-left-believing-alarm-shelved.md)
- [An outage erased a wired point's trend back to its last change](bug-wired-trend-erased-back-to-last-change.md)
- [The audit finds nothing for a point](bug-audit-misses-a-point.md)
- [A rule that cannot commit tells nobody](bug-blocked-rule-is-silent.md)
- [A safety rule's match of a millisecond raised no alarm](bug-brief-match-raises-no-alarm.md)
- [A lost notice of a change raised a false alarm](bug-lost-cov-notice-raises-a-false-alarm.md)
- [A second call raises no alarm while the first stands](bug-second-call-raises-no-alarm.md)

### API, console and connectors

- [`rouse alarms` exited with 2 after a change](bug-alarms-exits-2-after-acknowledging.md)
- [A write that the BACnet server had given up undid a later one](bug-bacnet-late-write-undoes-a-later-one.md)
- [NULL was acknowledged, and its slot stayed filled](bug-bacnet-null-is-acknowledged-and-slot-stays.md)
- [The BACnet server hid a limit alarm](bug-bacnet-server-hides-a-limit-alarm.md)
- [The BACnet server kept a lost cluster's site](bug-bacnet-server-keeps-old-site-after-a-restore.md)
- [A write at slot 8 overrode slot 3](bug-bacnet-server-lower-slot-beats-higher.md)
- [A write at slot 16 beat a hold in slot 11](bug-bacnet-server-lowest-slot-beats-a-hold.md)
- [The BACnet server did not start at a site whose line was down](bug-bacnet-server-never-starts-at-a-site-alone.md)
- [A BACnet subscriber keeps an old value](bug-bacnet-subscriber-keeps-an-old-value.md)
- [A BACnet write can commit after an edit has closed its point](bug-bacnet-write-crosses-an-edit.md)
- [A point took a write just after an edit had closed it](bug-bacnet-write-to-a-point-just-closed.md)
- [`rouse batteries` listed devices on the mains](bug-batteries-lists-mains.md)
- [A stream that broke early gave old outcomes as new](bug-broken-first-stream-replays-old-outcomes.md)
- [A tap acknowledged an alarm that had just slid under it](bug-console-acknowledges-wrong-alarm.md)
- [The console calls a building beyond a cut line leaderless](bug-console-calls-a-far-building-leaderless.md)
- [The console said "Confirmed" while a part was pending](bug-console-confirms-too-soon.md)
- [Devices were listed as `ok` while Health counted them unreachable](bug-console-devices-ok-without-gateway.md)
- [A form of the console erased another person's change](bug-console-erases-anothers-change.md)
- [The console offers a release that the token lacks](bug-console-offers-a-release-it-lacks.md)
- [The console showed a part as the whole](bug-console-partial-as-whole.md)
- [The console released a newer hold than it showed](bug-console-releases-a-newer-hold.md)
- [The console's repeat of a shelving could undo a later unshelving](bug-console-repeats-a-shelving.md)
- [An open alarm read "Acknowledged" or "Gone"](bug-console-says-acknowledged.md)
- [The console took silence for emptiness, and cut the wrong end off its alarms](bug-console-says-no-cells.md)
- [The console showed a stopped coordinator's last answer as the present](bug-console-shows-old-as-current.md)
- [Watchers stayed with a coordinator that knew nothing](bug-cut-off-coordinator-blinds-watchers.md)
- [An `EventSource` would stop for good at a coordinator that was cut off](bug-event-source-gives-up.md)
- [A coordinator that had been frozen carried out old orders](bug-frozen-coordinator-replays-admin-orders.md)
- [`rouse holds --release` took no reason](bug-holds-release-takes-no-why.md)
- [A key in the query was changed in silence](bug-key-in-query-is-garbled.md)
- [A key was refused under the next token](bug-key-is-refused-under-the-next-token.md)
- [A look-up hides a site that is cut off](bug-key-lookup-hides-a-cut-off-site.md)
- [A key sent again at `safety` answered with its first try's hold](bug-key-repeated-at-safety.md)
- [Streams that nobody read filled the heap](bug-large-answers-fill-the-heap.md)
- [A later hold beats a BACnet write to a higher slot](bug-later-hold-beats-a-bacnet-write.md)
- [One long name held a node's API for 90 s](bug-long-name-of-marks-freezes-api.md)
- [Under a locale that the machine lacked, two keys became one](bug-missing-locale-merges-keys.md)
- [One dead link halved the list of alarms on MQTT](bug-mqtt-alarm-list-halved-after-dead-link.md)
- [A bridge's backlog hides an excursion](bug-mqtt-backlog-hides-an-excursion.md)
- [A late backlog passes for fresh](bug-mqtt-backlog-passes-for-fresh.md)
- [A bridge that started at a site alone published no readings](bug-mqtt-bridge-has-no-readings-at-a-site-alone.md)
- [A broker that refused for 4 s was left with no alarms, and no word of a lost outcome](bug-mqtt-brief-refusal-empties-the-alarm-list.md)
- [A device that left while the bridge was stopped stayed on the broker](bug-mqtt-device-removed-while-bridge-is-down-stays-ok.md)
- [MQTT's list dropped the alarms of a building that had no leader](bug-mqtt-drops-open-alarms-without-a-leader.md)
- [An echo can pass for a report](bug-mqtt-echo-passes-for-a-report.md)
- [An expired event stayed in MQTT's reading](bug-mqtt-expired-event-stays.md)
- [MQTT called a healthy device `unreachable` for good](bug-mqtt-health-stays-unreachable.md)
- [A leak in the first message after a rejoin is dropped](bug-mqtt-leak-after-a-rejoin-is-dropped.md)
- [The bridge lost outcomes and did not say so](bug-mqtt-loses-outcomes-in-silence.md)
- [The bridge was online while no building had a leader](bug-mqtt-online-while-building-is-leaderless.md)
- [An order ran 42 s after it was published](bug-mqtt-order-runs-long-after-bridge-went-away.md)
- [Outcomes were published on a device's topic](bug-mqtt-outcomes-on-a-device-topic.md)
- [A paused building's readings stayed ok on the broker](bug-mqtt-paused-building-stays-ok.md)
- [An MQTT reading outlasts a newer message](bug-mqtt-reading-outlasts-a-newer-message.md)
- [One outcome that was too large for the broker stopped all the rest](bug-mqtt-refused-outcome-stops-all-outcomes.md)
- [A valve that joined again was never believed](bug-mqtt-rejoined-valve-is-never-believed.md)
- [A removed device stayed on MQTT as `ok`](bug-mqtt-removed-device-stays-ok.md)
- [The MQTT bridge left devices `ok` while every coordinator was down](bug-mqtt-stays-ok-without-coordinators.md)
- [Parts of a URL were accepted and dropped (fixed)](bug-part-of-a-url-is-dropped.md)
- [Commands took effect and exited with 2](bug-retried-admin-command-reported-failed.md)
- [Right-to-left text reordered tuples in the console](bug-right-to-left-text-reorders-tuples.md)
- [A role on part of a building was told that there are no cells](bug-scoped-user-is-told-no-cells.md)
- [`rouse set` rounded a setpoint](bug-set-rounds-a-setpoint.md)
- [Shelved alarms were hidden from a search, and unmarked in the status](bug-shelved-alarms-are-miscounted.md)
- [Six small false answers](bug-small-false-answers.md)
- [Small faults of the connectors](bug-small-faults-of-the-connectors.md)
- [The stream lost outcomes after restarts in turn](bug-stream-after-snapshot.md)
- [A stream that broke before its first `position` hid its gap](bug-stream-broken-before-any-position-hides-its-gap.md)
- [A stream that was cut in an id replayed outcomes](bug-stream-cut-in-an-id-replays-outcomes.md)
- [A resumed stream left out a building that had been renamed](bug-stream-drops-renamed-building.md)
- [The stream repeated outcomes](bug-stream-repeats-after-stale-node.md)
- [The stream of outcomes stalled behind nginx (fixed)](bug-stream-stalls-behind-nginx.md)
- [`--wait` called a commit safe to send again](bug-wait-reports-commit-as-unknown.md)
- [A ward's operator could not acknowledge the ward's alarm in the console](bug-ward-cannot-acknowledge-in-the-console.md)
- [A stream took 10 s to leave a frozen coordinator](bug-watch-leaves-a-frozen-node-late.md)
- [The webhook missed an alarm while a post hung](bug-webhook-blind-while-a-post-hangs.md)
- [`cluster-down` came 3 s later for each silent coordinator](bug-webhook-cluster-down-comes-late.md)
- [The webhook last heard "cleared" of an open alarm](bug-webhook-left-believing-alarm-cleared.md)
- [A second raising of an alarm was not passed on](bug-webhook-skips-second-raising.md)
- [An alarm whose post had failed waited for as long as others kept coming](bug-webhook-starves-an-alarm-that-failed-once.md)
- [A backlog that was too large for the receiver stopped the webhook for good](bug-webhook-wedged-by-one-large-post.md)
- [`why` showed the base value under a hold (fixed)](bug-why-shows-base-under-hold.md)
- [A bridge's cache passed for a report](bug-zigbee-cached-field-passes-for-a-report.md)
- [The echo of a command to a Zigbee group passes for a report](bug-zigbee-group-echo-passes-for-a-report.md)
- [A request that lay unread at a frozen coordinator undid a safety put](bug-frozen-node-renews-a-request.md)
- [A request that waited in a connector undid a safety put](bug-mqtt-request-undoes-a-safety-put.md)
- [The new console could not act at a coordinator of 0.4.0](bug-new-console-cannot-act-at-0-4-0.md)
- [An old `auth_time` passes for a fresh sign-in](bug-old-sign-in-passes-for-fresh.md)
- [console-acts-on-what-was-not-seen](bug-console-acts-on-what-was-not-seen.md)
- [console-hides-an-overlap](bug-console-hides-an-overlap.md)
- [console-shows-unconfirmed-values](bug-console-shows-unconfirmed-values.md)
- [why-shows-an-old-reading](bug-why-shows-an-old-reading.md)
- [A node with no connection left shut out `safety`](bug-connections-shut-out-safety.md)

### Backups and recovery

- [A backup that was taken on a fast clock could not be restored](bug-backup-from-the-future.md)
- [A backup had the new site and the old devices](bug-backup-in-an-apply-loses-a-slot-token.md)
- [A backup from the middle of an upgrade did not suit its own cluster](bug-backup-in-an-upgrade.md)
- [A backup left out a former building's alarms and keys](bug-backup-omits-former-buildings-alarms.md)
- [After an upgrade, a backup could not reach devices with no wake-up receiver](bug-backup-speaks-old-protocol-to-new-firmware.md)
- [A building that was added after the backup gave its ids out twice](bug-building-added-after-backup-reuses-ids.md)
- [`compare` agreed with a hold that `resume` then ended](bug-compare-misses-a-momentary-hold.md)
- [Edits did nothing after the catalog was forced](bug-edits-void-after-forced-catalog.md)
- [A restore that could not succeed paused the buildings that it reached](bug-failed-restore-pauses-in-silence.md)
- [Forcing recovery wiped shards that were serving](bug-force-wipes-healthy-shard.md)
- [A forced catalog gave out old files as those in force](bug-forced-catalog-passes-old-files-as-in-force.md)
- [After the catalog was forced, the next `apply` swapped two devices](bug-forced-catalog-swaps-devices.md)
- [A forced recovery loses a tuple from another site](bug-forced-recovery-loses-a-far-tuple.md)
- [A forced recovery ran a stage twice](bug-forced-recovery-runs-a-stage-twice.md)
- [A forced shard stayed on an old site](bug-forced-shard-keeps-old-site.md)
- [A forced shard that restarted at once was not paused](bug-forced-shard-not-paused.md)
- [A fresh backup's acknowledgement covers a cause that has returned unchanged](bug-fresh-backup-acknowledges-an-equal-reading.md)
- [A full temporary folder makes a backup seem damaged](bug-full-temp-folder-calls-a-backup-damaged.md)
- [Rules on `health` fired after a restore](bug-health-rules-fire-after-restore.md)
- [A hung disk stranded a restore, and a revocation](bug-hung-disk-strands-restore-and-revocation.md)
- [A backup could exhaust the heap of the coordinator that restored it](bug-large-backup-exhausts-the-heap.md)
- [A limit alarm judged a reading that only the backup had](bug-limit-alarm-judges-a-restored-reading.md)
- [A log that had lost its end served on](bug-lost-log-goes-unnoticed.md)
- [A busy campus got no backup](bug-no-backup-on-a-bad-day.md)
- [A backup of 0.4.0 was refused for an aggregate in a template](bug-old-backup-with-a-template-is-refused.md)
- [A backup of 0.4.0 was refused for a bar in a label](bug-old-backup-with-bars-is-refused.md)
- [A node of the lost cluster corrupted the restored one](bug-old-member-wrecks-restored-cluster.md)
- [After an older backup, rules on `health` still fired at `resume`](bug-older-backup-lacks-health.md)
- [A coordinator refused the backup that it had just taken](bug-own-backup-refused-as-too-large.md)
- [The steps of a recovery could not be followed](bug-recovery-steps-cannot-be-followed.md)
- [A restore that could never succeed overwrote the bags first](bug-refused-restore-leaves-a-building-stuck.md)
- [After the catalog was forced, `rouse replace` put old files in force](bug-replace-after-forced-catalog-reverts-site.md)
- [A replay was refused after a restore into a new cluster](bug-replay-is-refused-after-a-restore.md)
- [A restore that broke off before its first page left buildings that resumed](bug-restore-broken-off-before-first-page-resumes.md)
- [A restore checks the wrong clock](bug-restore-checks-the-wrong-clock.md)
- [A restore told each rule on another building's bag that it may have missed a match](bug-restore-doubts-far-rules.md)
- [A restore ended a lock-out](bug-restore-drops-timed-hold.md)
- [A restore ended a hold of a minute or less, with no finding](bug-restore-ends-a-brief-hold.md)
- [A restored cluster forgot disabled rules, alarms and keys](bug-restore-forgets-disables-alarms-keys.md)
- [A restore into empty coordinators lost the rules' moments and rests](bug-restore-forgets-the-clock.md)
- [A restore opened a damper before its fan](bug-restore-opens-damper-before-its-fan.md)
- [A restore paused every building, and was then refused](bug-restore-pauses-and-is-refused.md)
- [A restore raised `blocked` and `missed` for a rule that never matched](bug-restore-raises-false-safety-alarm.md)
- [A restore shelved an alarm again](bug-restore-shelves-a-live-alarm.md)
- [A restore shows a backup's reading for a tick](bug-restore-shows-a-backups-reading-for-a-tick.md)
- [A restore turned parts to `applied`](bug-restore-shows-applied.md)
- [A restore under new credentials shut out gateways that the old authority had renewed](bug-restore-shuts-out-new-authoritys-gateways.md)
- [A restore gave a timed hold a whole minute](bug-restore-stretches-a-timed-hold.md)
- [A restore let revoked credentials back in](bug-restore-undoes-revocations.md)
- [A new excursion hid under a backup's acknowledgement](bug-restored-acknowledgement-hides-a-new-alarm.md)
- [A repeat on an aggregate was not marked after a restore](bug-restored-aggregate-repeats-unmarked.md)
- [The restored audit of a returning building is hidden](bug-restored-audit-of-a-returning-building-is-hidden.md)
- [The catalog's restored audit would expire](bug-restored-catalog-audit-expires.md)
- [In a new cluster, a key's pending part showed `applied`](bug-restored-key-shows-applied.md)
- [A restored mark hid a new fire](bug-restored-mark-hides-a-new-fire.md)
- [Aggregates and loops moved plant on a backup's readings](bug-restored-reading-moves-plant.md)
- [A resume ends a hold of a minute or less](bug-resume-ends-a-brief-hold.md)
- [A slot with more or fewer tokens passed for agreeing](bug-resume-overwrites-slots-that-differ.md)
- [`resume` passed over a former building that was paused](bug-resume-skips-a-former-building.md)
- [`resume` went by a comparison of any age](bug-resume-trusts-an-old-comparison.md)
- [An order whose answer was lost ran twice, and undid a later one](bug-retried-order-undoes-a-later-one.md)
- [Devices that had left before a backup halted the restored building when they came back](bug-returning-devices-halt-restored-building.md)
- [After a restore, a fan that was put back went to its `initial`](bug-returning-fan-restarts-after-a-restore.md)
- [A rollback after a restore removed every device, rule and bag](bug-rollback-after-restore-empties-the-site.md)
- [A restore on a slow clock repeated epochs](bug-slow-clock-restore-deafens-devices.md)
- [A resume can pass over an interlock](bug-unguarded-resume.md)
- [A reading that nobody heard during a pause was dropped at `resume`](bug-unheard-reading-lost-at-resume.md)
- [A backup from just after an upgrade can restore other rules](bug-upgraded-backup-gains-a-rule.md)
- [A restore fires a rule on another building's aggregate again](bug-restore-fires-a-far-aggregates-rule-again.md)
- [A site's only coordinator served from an old disk when it heard nobody](bug-lone-old-disk-serves-a-moved-building.md)
- [A site's only coordinator served from an old disk, if its building had not moved](bug-only-replica-goes-back-unnoticed.md)
- [An old backup runs waiting stages at once](bug-old-backup-runs-stages-at-once.md)

### Batteries and pacing

- [A device with a tiny allowance refused work before its account was empty](bug-budget-refuses-after-the-faults.md)
- [A dead device with no wake-up receiver stayed `ok`, and its rule drained the live one](bug-dead-deaf-device-drains-partner.md)
- [A dead fan drained a sensor](bug-dead-fan-drains-sensor.md)
- [A rule whose firings committed by their `else` was locked out](bug-else-locks-its-rule-out.md)
- [Rounds that failed in another building paced a rule for two hours](bug-far-budget-outlasts-the-faults.md)
- [A device in another building kept its rule paced](bug-far-device-locks-its-rule-out.md)
- [A flickering far sensor spent more than the table allows](bug-flicker-drains-a-far-sensor.md)
- [Pacing outlasted its cause](bug-long-lockout.md)
- [Meetings were booked in no ration](bug-meetings-are-not-rationed.md)
- [A new leader forgot what had been wasted](bug-new-leader-forgets-waste.md)
- [Two promises failed once at the peak (open)](bug-peak-faults-hold-a-rule-back.md)
- [Attempts that failed in quick succession were never paced](bug-quick-failures-are-never-paced.md)
- [A restless point held up its device's smoke rule](bug-restless-sensor-delays-safety.md)
- [A rule was not tried after the last fault](bug-rule-is-not-tried-after-the-faults.md)
- [A restless sensor paid for votes that nobody used](bug-sensor-offers-are-not-paced.md)
- [Devices spend past the battery table under a starved gateway](bug-starved-gateway-drains-devices.md)
- [A rule stays paced after its gateway was starved](bug-starved-gateway-locks-a-rule-out.md)
- [A device with a tiny allowance spent more than the table allows](bug-tiny-allowance-is-overrun.md)
- [A rule that waited for a store tuple drained a device with no wake-up receiver](bug-waiting-rule-drains-deaf-device.md)
- [A wide rule's waste was underbooked](bug-wide-rule-waste-is-underbooked.md)
- [A busy door stopped opening](bug-busy-door-stays-shut.md)
- [A gateway called a device for as long as the log stalled](bug-calls-go-on-while-the-log-stalls.md)
- [Hurried acknowledgements spent a device that clients command often](bug-hurried-acknowledgements-spend-a-device.md)

### Holds, stages and interlocks

- [An aggregate hides a safety rule's trouble](bug-aggregate-hides-a-safety-rules-trouble.md)
- [A comfort rule cancelled a safety stage](bug-comfort-supersedes-a-safety-stage.md)
- [Devices with crossed interlocks wait for each other after a plain pause](bug-crossed-interlocks-refuse-safety.md)
- [A dead cell tells no safety rule's route](bug-dead-cell-tells-no-safety-route.md)
- [A dropped part could show `applied` again](bug-dropped-part-is-forgotten.md)
- [An emptied BACnet slot refuses a safety stop](bug-emptied-slot-refuses-a-safety-stop.md)
- [A long hold outlasted its time after a power cut](bug-end-of-a-hold-waits.md)
- [The end of a hold that was never read back started a stopped fan](bug-end-of-an-unread-hold-starts-a-fan.md)
- [A brief hold that had ended was listed again](bug-ended-brief-hold-is-listed-again.md)
- [A brief hold that a power cut had ended stayed listed](bug-ended-brief-hold-stays-listed-and-blocks.md)
- [A hold that had ended came back](bug-ended-hold-returns.md)
- [A queued event opened the gas after a safety rule took the one before it](bug-event-behind-a-taken-one-undoes-safety.md)
- [A client at another site changed a setting with no reason](bug-far-put-bypasses-a-settings-guard.md)
- [A `safety` put from another site waits at a full building](bug-far-safety-put-waits-at-a-full-building.md)
- [A `safety` rule in another building saw fewer of an aggregate's values](bug-far-safety-reader-gets-a-paced-aggregate.md)
- [A rule's out-of-range order to a setting at another site committed, and was ignored](bug-far-setting-ignores-a-rule.md)
- [A commit that left a `safety` put's value in place let an older request undo it](bug-first-word-ends-a-safety-put.md)
- [A held fan left the dampers open (fixed)](bug-held-fan-open-dampers.md)
- [A held stage went on in other bags](bug-held-stage-goes-on-in-other-bags.md)
- [A held stage split when a device refused](bug-held-stage-splits-when-a-device-refuses.md)
- [A hold was timed from its proposal](bug-hold-counted-from-proposal.md)
- [The end of a hold starts a pump against a valve that has lost power](bug-hold-end-starts-a-pump-against-its-valve.md)
- [A wrong clock ended every long hold](bug-hold-ends-early.md)
- [`holds --release` stopped halfway](bug-holds-release-stops-halfway.md)
- [interlock-broken-without-a-commit](bug-interlock-broken-without-a-commit.md)
- [A sample that was kept through a power cut undid a safety put](bug-kept-sample-undoes-a-safety-put.md)
- [A boot that was logged late took a live brief hold off the lists](bug-late-boot-unlists-a-hold.md)
- [A brief hold that was delivered late left the lists while it drove its output](bug-late-brief-hold-is-not-listed.md)
- [Readings that were dated late let an older match undo a `safety` put](bug-late-dates-undo-a-safety-put.md)
- [A returned token opened the gas, if the reading beside it had come late](bug-late-reading-and-returned-token.md)
- [A later put hid under a hold that its own stage released](bug-later-put-hides-under-its-released-hold.md)
- [A later stage waited for a spent device's lost acknowledgement](bug-later-stage-waits-long.md)
- [A valve under local control passed an interlock](bug-local-valve-passes-an-interlock.md)
- [A loop committed the first of two puts to a fan](bug-loop-commits-a-replaced-line.md)
- [A loop moved its outputs after its sensor had failed](bug-loop-moves-on-a-failed-sensor.md)
- [A loop opened a damper after a `safety` put had stopped its fan](bug-loop-opens-damper-after-safety-put.md)
- [A loop opened a damper while its fan was stopped at the panel](bug-loop-opens-damper-while-fan-is-overridden.md)
- [A loop opened a damper after a hold had stopped its fan](bug-loop-opens-damper-with-fan-off.md)
- [A loop rested for nine minutes after its device was back](bug-loop-rests-after-an-outage.md)
- [A loop ran on the last aggregate of a building that was down](bug-loop-runs-on-a-lost-buildings-aggregate.md)
- [A momentary command was given again](bug-momentary-command-is-given-again.md)
- [A wiped bolt never moved, and the next stage said locked](bug-momentary-dropped.md)
- [A new loop ran twice in a period](bug-new-loop-runs-twice-in-a-period.md)
- [A `none` on a device stopped the leader while a `then` waited](bug-none-while-a-then-is-owed.md)
- [A press from before a safety put opened the gas](bug-old-event-undoes-a-safety-put.md)
- [An old hold's timer cancelled its renewal](bug-old-hold-ends-the-new.md)
- [A part is `overdue` too soon if its commit waited for a majority](bug-overdue-counts-from-the-proposal.md)
- [The end of a hold, and a later stage, waited long after an outage](bug-owed-work-waits-after-an-outage.md)
- [A commit passed over another's hold behind its own timed one](bug-own-timed-hold-hides-an-older-hold.md)
- [A power cut just after acting restarted a long hold](bug-power-cut-after-acting-restarts-a-long-hold.md)
- [A device's power cut hid its last commands](bug-power-cut-hides-commands.md)
- [A start that waited for another building committed in a breach](bug-promised-start-outruns-an-exempt-rule.md)
- [A client's put left a pump running against a closed valve](bug-put-under-exempt-hold-breaks-interlock.md)
- [A queued event undid a `safety` put that committed with the firing before it](bug-queued-match-ties-with-a-safety-put.md)
- [A device that joined again overran a long hold](bug-rejoined-device-overruns-a-long-hold.md)
- [A release misses a hold that waits after `then`](bug-release-misses-a-hold-after-then.md)
- [A release that ended nothing read like one that did (fixed)](bug-release-says-applied-but-hold-stays.md)
- [A shorter hold brought a breach of an interlock forward](bug-replaced-hold-cuts-protection-short.md)
- [A restless MQTT device keeps a safety rule from firing](bug-restless-equipment-blocks-a-safety-rule.md)
- [A returned token let a superseded rule undo a safety put](bug-returned-token-undoes-safety-put.md)
- [0.4 passed an interlock, and was written as 0](bug-rounded-write-breaks-an-interlock.md)
- [A rule starves beside a stage that waits for a person](bug-rule-starves-beside-a-waiting-stage.md)
- [`safety` waited behind long transactions](bug-safety-waits-behind-a-flood.md)
- [A transaction read a setting's old value after its change had committed](bug-setpoint-reads-stale-after-its-change.md)
- [A rule that kept setting itself off was never throttled if each turn took over a second](bug-slow-loop-is-never-throttled.md)
- [A stage went on after a commit had countered the one before it](bug-stage-follows-a-first-word.md)
- [A later stage was superseded while it still kept its point](bug-stage-is-superseded-too-soon.md)
- [A stage ran before the put at another site above it](bug-stage-runs-before-its-far-put.md)
- [A stored request that waits for a token undoes a safety put](bug-stored-request-undoes-a-safety-put.md)
- [The rest of a stage went ahead without its superseded command](bug-superseded-command-leaves-its-stage.md)
- [A superseded firing was also recorded as missed](bug-superseded-firing-is-also-missed.md)
- [A waiting command that gave way showed applied](bug-superseded-shows-applied.md)
- [Superseded tuples seemed forgotten](bug-superseded-tuples-seem-forgotten.md)
- [A commit promised a later stage that could not be applied](bug-then-part-is-not-voted-on.md)
- [A setting's tidying undid a committed change](bug-tidying-takes-a-newer-order.md)
- [A pump ran its time behind a closed valve](bug-timed-holds-never-stand-together.md)
- [A superseded line hid a late command](bug-split-stage-is-apart-in-silence.md)
- [A waiting command undid a safety put](bug-waiting-command-undoes-safety-put.md)
- [A rule that waited for a hold undid a safety command](bug-waiting-rule-undoes-safety.md)
- [A failover could end a long hold early](bug-failover-ends-a-long-hold.md)
- [A failover lost the alarm `exempted`](bug-failover-loses-exempted.md)
- [A damper opened while its fan was held off](bug-rd-passes-a-held-output.md)
- [A rename kept an exempt rule's last stage waiting for ever](bug-rename-ends-an-exemption.md)
- [A repaired device comes back with an old hold](bug-returned-device-keeps-an-old-hold.md)
- [A waiting hold outlived a left-out `safety` put](bug-hold-outlives-a-left-out-safety-put.md)
- [A proof or a request waited among an overloaded leader's reports](bug-proof-waits-among-reports.md)
- [A device that had lost its commands got a released hold back](bug-wiped-device-gets-a-released-hold.md)

### Matches, timers and the clock

- [A transaction across sites passed queued puts](bug-across-sites-put-passes-queued-puts.md)
- [Readings inside a band pushed a match out of a rule's memory](bug-band-on-a-busy-sensor-forgets-a-match.md)
- [A broken probe hides an override](bug-broken-probe-hides-an-override.md)
- [A chained firing committed ahead of its match](bug-chained-firing-commits-in-next-match.md)
- [A client trusts a revoked coordinator though it could reach another](bug-client-asks-too-few-witnesses.md)
- [A failover made a gas alarm pass for a repeated minute](bug-clock-rule-forgotten-at-failover.md)
- [A small setback brought the night back for the day](bug-clock-set-back-night-all-day.md)
- [A code that an `if` tests hid under another's alarm](bug-code-tested-by-if-hides-under-another.md)
- [A commit over two buildings hid the end that came before it](bug-commit-over-two-buildings-hides-a-new-match.md)
- [A zone's number that is compared by size hides under another's alarm](bug-compared-number-hides-under-another.md)
- [A cut-off leader gives stale records as whole](bug-cut-off-leader-gives-stale-records-as-whole.md)
- [A node that had just been cut off denied a new token](bug-cut-off-node-denies-a-new-token.md)
- [A daily rule fired twice when a fast clock was put right](bug-daily-rule-fires-twice-after-a-fast-clock.md)
- [A daily rule fired twice in autumn and not in spring](bug-daily-rule-twice-or-never.md)
- [A dead damper stalled its whole cell](bug-dead-damper-stalls-its-cell.md)
- [A detector that died showing smoke hides the next fire](bug-dead-detector-hides-the-next-fire.md)
- [A backlog from before a gateway's start is dated late](bug-early-backlog-is-dated-late.md)
- [A gateway's question stopped a coordinator that was starting](bug-early-gateway-stops-a-starting-node.md)
- [An edit's record blamed a healthy sensor](bug-edit-blames-a-healthy-alternative.md)
- [An edit hides a timed match whose readings come late](bug-edit-hides-a-late-timed-match.md)
- [An edit made a match of late readings](bug-edit-makes-a-match-of-late-readings.md)
- [A rule on an event and a second line missed a match in silence](bug-event-with-a-second-line-is-missed-in-silence.md)
- [An expired badge opened its door after a power cut](bug-expired-badge-opens-door-after-power-cut.md)
- [An expired badge opened a latch](bug-expired-event-acts.md)
- [An event expired with no attempt on record](bug-expired-event-is-not-recorded.md)
- [A commit took an expired event](bug-expired-event-is-taken.md)
- [A match that had committed was also recorded as missed](bug-false-miss-after-failover.md)
- [Another building's event expired with no record](bug-far-event-expires-unrecorded.md)
- [Large commits in one building shut out work from the others](bug-far-work-starves-behind-large-commits.md)
- [A gateway's fast clock stalled the rules of other cells](bug-fast-gateway-clock-stalls-other-cells.md)
- [With one coordinator down, a filling disk cost the majority](bug-filling-disk-stops-the-last-majority.md)
- [A match that had fired was recorded as missed some time later](bug-fired-match-is-missed-later.md)
- [A device's first join can raise a false "may have missed"](bug-first-join-raises-a-false-doubt.md)
- [A flood of alarms hides a fire from its route](bug-flood-hides-a-fire-from-its-route.md)
- [Another writer's value is erased with a hold](bug-foreign-write-before-read-back-is-erased.md)
- [A fraction is written as a state](bug-fraction-is-written-as-a-state.md)
- [A match among readings that found no room left no trace](bug-full-backlog-hides-a-match.md)
- [A full disk deletes records before their time](bug-full-disk-deletes-records.md)
- [A building passed for full as long as its line was cut](bug-full-outlasts-a-cut.md)
- [A gateway kept a directory that its cluster had lost](bug-gateway-clings-to-a-lost-directory.md)
- [After an uptime had run over, a gateway's restart started a fan](bug-gateway-restart-after-a-wrap-starts-a-fan.md)
- [A restarted gateway never served its cell again](bug-gateway-stays-with-an-ignorant-coordinator.md)
- [A hand-back outlasts a silence, and undoes a later change at the panel](bug-hand-back-outlasts-a-silence.md)
- [A match that passed on before it fired is also missed](bug-handover-before-a-firing-is-also-missed.md)
- [A request that waited for a handover undid a `safety` put](bug-handover-makes-a-request-newer.md)
- [A rule keeps ending with `budget` long after the last fault](bug-held-back.md)
- [A hung disk leaves a restarted controller's slots empty](bug-hung-disk-leaves-slots-empty.md)
- [`valid-at-decision` failed a `none` that was right](bug-kept-event-fails-a-right-none.md)
- [A large site kills the coordinator](bug-large-site-kills-the-coordinator.md)
- [An end from before a firing made its match fire twice](bug-late-clear-fires-a-match-twice.md)
- [A late end split a match ahead of the rest of its backlog](bug-late-end-splits-a-match-ahead-of-its-backlog.md)
- [Equipment that first joins after a restore refuses a safety stop](bug-late-first-join-is-an-override.md)
- [A flicker that is heard late loses a `when for` match](bug-late-flicker-loses-a-when-for-match.md)
- [One match fires twice when it passes to a detector that is heard late](bug-late-handover-splits-a-match.md)
- [A late beginning swallowed the next match](bug-late-true-swallows-the-next-match.md)
- [A device with a lost cluster's later epoch stayed deaf for good](bug-later-epoch-locks-a-device-out.md)
- [Lent tokens kept a `when for` waiting, with no record of why](bug-lent-token-keeps-a-rule-waiting.md)
- [Tokens that were lent in turn kept a `when for` from firing](bug-lent-token-restarts-a-timer.md)
- [A long cut in the middle of a move stops a rule, and then repeats it](bug-long-cut-repeats-a-moved-rule.md)
- [A rule that joins a sensor with a long queue drained it slowly](bug-long-queue-drains-slowly.md)
- [A lost cluster waits for a coordinator that was removed](bug-lost-cluster-waits-for-a-removed-coordinator.md)
- [A line that many tuples fit goes by the order of arrival](bug-many-tuples-go-by-arrival.md)
- [One match committed twice after a failover](bug-match-commits-twice-after-failover.md)
- [A match that passes between two buildings' bags fires twice](bug-match-handed-between-buildings-fires-twice.md)
- [A commit that is heard late splits a match on one bag](bug-late-commit-splits-a-match.md)
- [New equipment joined as overridden](bug-new-equipment-joins-as-overridden.md)
- [A match that began just after its sensor's restart was superseded by an older `safety` put](bug-new-match-after-a-restart-is-superseded.md)
- [A new request beside a reading counts as a returned token](bug-new-request-is-superseded.md)
- [A tuple inherited another's `when for` timer](bug-next-tuple-inherits-a-when-for-timer.md)
- [A room that is known by a number hides under another's alarm (open)](bug-numbered-room-hides-under-another.md)
- [Used credentials passed for new once the data folders were emptied](bug-old-credentials-pass-for-new.md)
- [An older exception outranked a newer one in the files](bug-older-schedule-exception-wins.md)
- [A match that lost its token unseen could still undo a safety put](bug-older-work-passes-for-new.md)
- [One late press was recorded as missed twice](bug-one-late-event-is-missed-twice.md)
- [One late match was recorded as missed twice](bug-one-late-match-is-missed-twice.md)
- [One line's reading met another line that had found nothing](bug-one-line-stands-in-for-another.md)
- [After an outage, an older safety put in another building ends a waiting match](bug-outage-supersedes-a-newer-match.md)
- [Two hangs of a disk that overlap mislead the judge of plant rooms](bug-overlapping-hangs-mislead-the-judge.md)
- [A change at the panel after an unread restart is written over](bug-panel-change-after-a-restart-is-overwritten.md)
- [A match that an unheard alternative carried into a pause fires again](bug-pause-forgets-a-blind-alternative.md)
- [A pause swallowed safety matches](bug-pause-loses-safety-matches.md)
- [A paused building fed its readings without their dates](bug-paused-building-feeds-undated-readings.md)
- [An event was superseded for waiting behind an older one](bug-queued-event-is-superseded.md)
- [The transport's queues together could exceed the heap](bug-queues-add-up-beyond-the-heap.md)
- [Some rare histories of a room got a wrong record](bug-rare-histories-get-a-wrong-record.md)
- [A rebooting detector hid smoke](bug-rebooting-detector-hides-smoke.md)
- [A device that joins again drops its events](bug-rejoin-drops-events.md)
- [A ward's release of several holds ended none](bug-release-by-alias-ends-nothing.md)
- [A repeat that took two frames kept its locks for over 30 s](bug-repeat-in-two-frames-keeps-a-lock.md)
- [A repeated rollback brought the bad edit back](bug-repeated-rollback-brings-the-edit-back.md)
- [A repeated `token create` brought back a revoked token](bug-repeated-token-create-undoes-a-revoke.md)
- [Large answers to small transactions filled the heap](bug-repeats-of-a-large-answer-fill-the-heap.md)
- [A request that was held up on its way undid a safety put](bug-resent-request-passes-for-new.md)
- [A reset left a schedule's exceptions](bug-reset-keeps-exceptions.md)
- [A pump that had restarted was started against its closed valve](bug-restarted-pump-runs-against-its-valve.md)
- [A restless sensor loses readings](bug-restless-sensor-loses-readings.md)
- [A match that a silence hid was missed with no record or alarm](bug-rooms-silent-miss.md)
- [Three seeds of one room had a wrong record, or seemed to](bug-rooms-wrong-record.md)
- [A schedule's span in an outage left no record](bug-schedule-span-in-an-outage-is-dropped-silently.md)
- [A second line on a sensor hid a break that was heard late](bug-second-line-hides-a-late-break.md)
- [A second match on a paused building's sensor never fired in another building](bug-second-match-in-a-far-pause-never-fires.md)
- [A match that ended and began again in a pause never fired](bug-second-match-in-a-pause-never-fires.md)
- [Three seeds stopped failing with no known fix](bug-seeds-that-moved.md)
- [A late press that was served was also recorded as missed](bug-served-press-is-also-missed.md)
- [`rouse set` could not safely be run again](bug-set-prints-no-key.md)
- [A shared counter kept a `when for` rule from ever firing](bug-shared-counter-starves-a-when-for.md)
- [A detector whose end was heard late hid the next fire](bug-short-outage-hides-the-next-fire.md)
- [A short `when for` match was recorded as missed](bug-short-when-for-match-raises-a-false-missed.md)
- [A sign-out reported success while its session worked at a site](bug-sign-out-hides-a-cut-off-site.md)
- [A large unit number let a replaced unit come back](bug-skipped-unit-number-revives-an-old-unit.md)
- [Records queued without bound for a slow disk](bug-slow-disk-queues-records.md)
- [Two rules that keep setting each other off slowly are never throttled](bug-slow-fight-is-never-throttled.md)
- [Late dates and brief terms gave wrong records of misses](bug-slow-first-batches-hide-a-match.md)
- [A coordinator with a small heap dies as it catches up](bug-small-heap-dies-after-a-pause.md)
- [A coordinator stopped for a slow disk that was sound](bug-sound-disk-passes-for-slow.md)
- [Stopping a pump that waited for its interlock started plant](bug-stop-of-a-waiting-pump-starts-plant.md)
- [A far detector spends too much in a storm of alarms (open)](bug-storm-drains-a-far-detector.md)
- [A superseded event let a rule take another from before a `safety` put](bug-superseded-event-frees-an-older-one.md)
- [Superseded events that never expire fill their device](bug-superseded-events-fill-their-device.md)
- [A rule's first firing is marked as a possible repeat](bug-superseded-match-passes-for-a-firing.md)
- [A rule with `then` falls behind its events](bug-then-falls-behind.md)
- [A third alternative made a timer run out early](bug-third-alternative-shortens-a-timer.md)
- [A timed match around a pause can end with no record](bug-timed-match-around-a-pause-has-no-record.md)
- [Timers counted time that nobody saw](bug-timer-counts-blind-time.md)
- [A timer started again at a break that never was](bug-timer-restarts-at-a-break-that-never-was.md)
- [A `when for` timer ran out early](bug-timer-runs-out-early.md)
- [A timer as long as its window passed the check](bug-timer-that-cannot-fit.md)
- [A rule with two lines on one sensor did not fire for its next match](bug-two-lines-on-a-sensor-swallow-a-match.md)
- [A match of several sensors had no record if their late readings reached two leaders](bug-two-sensor-match-lost-at-failover.md)
- [Late readings of two sensors lost a match, or made one up](bug-two-sensor-match-lost.md)
- [A `let` whose value had not changed fired its rule again](bug-unchanged-let-fires-a-rule-again.md)
- [An unheard cell hides the alarms of its live devices](bug-unheard-cell-hides-live-devices.md)
- [One unknown host name stopped every node from starting](bug-unknown-host-stops-every-start.md)
- [After an outage, an unknown badge kept a known one out](bug-unmatched-event-ages-a-new-one.md)
- [A rule that is slowed for a battery waits with nothing on record](bug-untraced-silent-miss.md)
- [A rule with alternatives committed twice with one value](bug-value-of-alternatives-fires-twice.md)
- [A vote on a skipped reading counted for an older one](bug-vote-on-a-skipped-reading.md)
- [The wait after a late end lost a brief fire](bug-wait-after-a-late-end-loses-a-brief-fire.md)
- [An event that waited in its bag hid another's missed match](bug-waiting-event-hides-a-missed-one.md)
- [A transaction that waited its turn probed a device without pause](bug-waiting-request-probes-without-pause.md)
- [`rouse watch --count` exited with 0 after a gap](bug-watch-exits-0-after-a-gap.md)
- [A `when for` whose timer ran across a blackout was missed in silence](bug-when-for-across-a-blackout-is-missed-in-silence.md)
- [A `when for` counted time in which its sensor recorded nothing](bug-when-for-counts-unrecorded-time.md)
- [A timer ran through a break that was heard late](bug-when-for-fires-early-after-a-short-outage.md)
- [A timer counted another building's power cut](bug-when-for-misses-a-power-cut.md)
- [A `when for` that passed from one detector to the next was missed in silence](bug-when-for-over-two-detectors-is-missed-in-silence.md)
- [A `when for` with a second line missed a match in silence](bug-when-for-with-a-second-line-is-missed-in-silence.md)
- [With no wake-up receivers, a match that lasted two wake periods went unserved](bug-windows-are-missed-in-a-busy-cell.md)
- [A wiped sensor's first reading passes for a new match](bug-wiped-sensor-renews-a-match.md)
- [A restart with a wrong date ended a disable](bug-wrong-date-ends-a-disable.md)
- [A failover and a wipe hid a miss](bug-failover-and-wipe-hide-a-miss.md)
- [A forgotten doubt passed for a sure repeat](bug-forgotten-doubt-passes-for-a-repeat.md)
- [A late first reading made a false miss](bug-late-first-reading-makes-a-false-miss.md)
- [Two ways in which a loop's integral grew too much](bug-loops-count-and-keep-too-much.md)
- [Many matches behind a late reading share one record](bug-many-late-matches-share-a-record.md)
- [A match behind a reading without a date had no record](bug-match-behind-an-undated-reading.md)
- [An alternative that joined late after a pause made an unmarked repeat](bug-late-join-hides-a-carrier.md)
- [A match from before an edit had no record if it outlasted its late reading](bug-lasting-match-forgets-its-edit.md)
- [A new leader forgets that a match began before an edit](bug-failover-forgets-a-match-from-before-an-edit.md)
- [An edit shuffled one sensor's late readings, and made a false miss](bug-edit-shuffles-late-readings.md)
- [An edit lines up the late readings of two sensors](bug-edit-lines-up-two-late-sensors.md)
- [The restart of one alternative raised a doubt](bug-restart-of-one-alternative-raises-a-doubt.md)
- [A rule saw a new reading beside an aggregate of the old one](bug-rule-sees-a-reading-before-its-aggregate.md)
- [A skipped hour lost a `when for`](bug-skipped-hour-loses-a-when-for.md)
- [An older start undid a later stop](bug-stop-is-overtaken-by-an-older-start.md)
- [Rules with two homes served one device's events out of order](bug-events-of-two-homes-are-not-ordered.md)
- [A rule in another building sees a reading beside an old aggregate](bug-far-rule-sees-an-old-aggregate.md)
- [A rule kept an aggregate's value that never came](bug-rule-keeps-a-value-that-never-came.md)
- [A sensor's overflow in a pause made a false miss](bug-overflow-in-a-pause-makes-a-miss.md)
- [A timed match was missed in silence while a wiped sensor waited to join](bug-wiped-sensor-hides-a-timed-match.md)

### Modbus and BACnet

- [Each busy answer fired a rule again](bug-bacnet-busy-answer-fires-a-rule-again.md)
- [One busy sensor refused a safety stop](bug-bacnet-busy-sensor-refuses-a-safety-stop.md)
- [A failed probe's -40 passed for a reading](bug-bacnet-failed-sensor-value-passes-as-good.md)
- [A modulating output refused a safety stop](bug-bacnet-modulating-output-is-a-fault.md)
- [A renamed BACnet device took its own slots for an override](bug-bacnet-rename-leaves-an-override.md)
- [A BACnet site was told to fill in wake periods](bug-bacnet-site-in-mid-upgrade.md)
- [A fan stayed off after 10 s without power](bug-drive-locked-out-after-power-blip.md)
- [A gateway without its files started a stopped fan](bug-gateway-data-follows-the-directory.md)
- [Equipment whose files could not be made stayed out of service](bug-gateway-full-disk-leaves-equipment-out.md)
- [A gateway's hung disk kept a timed hold](bug-gateway-hung-disk-keeps-a-timed-hold.md)
- [A restarted gateway starts a stopped fan again](bug-gateway-restart-restarts-a-stopped-fan.md)
- [An ignored write passes for rounding](bug-ignored-write-passes-for-rounding.md)
- [An undelivered command shows as the last known value](bug-last-known-shows-an-undelivered-command.md)
- [A write that was answered with "accepted" was made 46 times](bug-modbus-accepted-is-written-again.md)
- [A drive that was busy for seconds stayed in `fault`](bug-modbus-busy-drive-is-given-up-for-good.md)
- [A drive that was briefly busy kept a timed hold until the coordinators returned](bug-modbus-busy-drive-keeps-hold-without-coordinators.md)
- [A busy drive counted as faulty](bug-modbus-busy-is-a-fault.md)
- [Equipment that closes its connections voted yes and was never written](bug-modbus-closed-connection-stalls-a-commit.md)
- [A Modbus setting under another name passed as a label (mended)](bug-modbus-column-passes-as-a-label.md)
- [A dead drive was ok after a restart](bug-modbus-dead-drive-shows-ok.md)
- [One dead unit took 97% of a serial line](bug-modbus-dead-unit-silences-its-line.md)
- [A write that was in doubt was made over a later stop at the panel](bug-modbus-doubt-hides-an-override.md)
- [Editing a range ended a brief hold on the same equipment](bug-modbus-edit-of-a-range-ends-brief-hold.md)
- [A hold that had ended behind a refused write was listed again](bug-modbus-ended-hold-is-listed-again.md)
- [Rounding was an override, and blocked a safety stop](bug-modbus-float-last-bit-is-an-override.md)
- [Half of a value stayed in a drive](bug-modbus-half-written-value-stays.md)
- [A hold's end, or an edit, started a stopped fan](bug-modbus-hold-end-over-override.md)
- [Behind an unanswered write, a hold's end was written to an overridden fan](bug-modbus-hold-end-starts-an-overridden-fan.md)
- [Writes out of order, a short hold, and rounding past max](bug-modbus-lesser.md)
- [A drive that takes only function 16 was never written](bug-modbus-only-function-16.md)
- [Equipment that was moved back to an earlier gateway was started over an override](bug-modbus-override-written-over-after-move-back.md)
- [Behind an ignored write, each stop at the panel was undone](bug-modbus-panel-stop-is-undone-for-ever.md)
- [A pump started after its valve had closed](bug-modbus-pump-starts-after-its-valve-has-closed.md)
- [A drive that restarted at once between two writes was taken for overridden](bug-modbus-quick-restart-between-writes-is-an-override.md)
- [A refused second hold kept the pump on](bug-modbus-refused-second-hold-keeps-the-pump-on.md)
- [A refused write of one step was applied](bug-modbus-refused-step-is-applied.md)
- [A refused write kept a timed hold in force for ever](bug-modbus-refused-write-keeps-hold-for-ever.md)
- [A refused write kept a timed hold while the coordinators were away](bug-modbus-refused-write-keeps-hold-without-coordinators.md)
- [A Modbus write can be repeated, or stand in part for a moment](bug-modbus-repeats-and-halves.md)
- [A drive that restarted got half a part](bug-modbus-restart-between-writes.md)
- [A fan that was stopped during a silence was started again](bug-modbus-restarts-a-fan-stopped-in-silence.md)
- [A brief hold on wired equipment ended when its gateway restarted](bug-modbus-short-hold-ends-at-gateway-restart.md)
- [A narrowed range dropped a write in silence](bug-modbus-skipped-write.md)
- [A slow drive that limited its setpoint was still written for ever](bug-modbus-slow-write-not-kept-repeats-for-ever.md)
- [A drive that answered a write after 1.2 s was written for ever](bug-modbus-slow-write-repeats-for-ever.md)
- [An abandoned write landed after a later commit](bug-modbus-stale-write.md)
- [On a serial line a healthy drive missed the action bound](bug-modbus-survey-after-each-write-is-late.md)
- [A room showed its neighbour's reading](bug-modbus-takes-another-units-answer.md)
- [Three lost writes left a `safety` stop unwritten](bug-modbus-three-lost-writes-keep-a-hold.md)
- [`when for` counted a pause in the middle of a long survey](bug-modbus-timer-counts-a-pause-within-a-survey.md)
- [A timer counted the time in which a drive was silent](bug-modbus-timer-counts-blind-time.md)
- [`when for` counted time in which a drive was not read](bug-modbus-timer-counts-unread-time.md)
- [A write that got no answer kept a timed hold on another point](bug-modbus-unanswered-write-keeps-another-hold.md)
- [A sensor that could not be read kept a timed hold](bug-modbus-unreadable-probe-keeps-a-hold.md)
- [A restart lost a committed write](bug-modbus-write-lost-at-restart.md)
- [Equipment that had not kept a write was still written to](bug-modbus-writes-during-override.md)
- [Moved equipment had two writers](bug-moved-equipment-has-two-writers.md)
- [A gateway on an old copy of its folder forgot a hold](bug-old-gateway-folder-lifts-safety-hold.md)
- [A gateway wrote to equipment that had been taken from it (mended as far as Modbus allows)](bug-old-gateway-writes-after-a-forced-move.md)
- [A renamed drive is written its initial values](bug-rename-writes-initial.md)
- [A resume starts a fan that was stopped at its panel](bug-resume-restarts-a-stopped-fan.md)
- [After coordinators came back on old disks, a gateway took its own write for an override](bug-resume-takes-own-write-for-override.md)
- [On a slow disk, edited equipment never came back](bug-slow-gateway-disk-locks-out-edited-equipment.md)
- [A computed value locked a fan out](bug-small-rounding-locks-equipment-out.md)
- [An uptime that runs over unread starts a stopped fan](bug-unread-wrap-restarts-a-stopped-fan.md)
- [A write that never reached the gateway's disk starts a stopped fan again](bug-unsaved-write-restarts-a-stopped-fan.md)
- [An override that nobody saw was written over](bug-unseen-override-is-written-over.md)
- [A gateway with wired equipment kept its cell when its radio died](bug-wired-cell-keeps-a-dead-radio.md)
- [Wired sensors used up their cell's ration of samples](bug-wired-samples-starve-a-cell.md)
- [An uptime that runs over passes for a restart](bug-wrapped-uptime-restarts-a-stopped-fan.md)
- [One slow host name silenced all Modbus equipment](bug-modbus-name-lookup-silences-all.md)
- [Renamed files were not synced in their folders](bug-renames-are-not-synced.md)
- [A suspended gateway overran a hold, and trusted an old report](bug-suspended-gateway-overruns-a-hold.md)

### The radio and devices

- [A part shows `pending` for over 5 s after its device has acted (open)](bug-applied-shown-late.md)
- [A busy channel shut a healthy device out](bug-busy-channel-shuts-device-out.md)
- [A device was called for ever and never asked](bug-calls-without-a-prepare.md)
- [Collisions collapsed a cell](bug-collisions-collapse-a-cell.md)
- [A rule on 120 actuators woke one of them 21 times](bug-crowded-cell-wakes-a-device-too-often.md)
- [A device was not reached after its gateway's jam](bug-device-is-not-reached-after-a-jam.md)
- [A far sensor's report took 13.7 s with no fault](bug-insistent-reports-go-singly.md)
- [A jammed cell six hops deep missed firings with no fault](bug-jammed-far-cell-misses-firings.md)
- [A vote that came late put off the poll for a lost acknowledgement](bug-late-vote-puts-off-a-poll.md)
- [A device with unfinished business fell silent](bug-locked-device-never-asks.md)
- [A device with many tuples was listed with old ones](bug-readings-lose-points-past-32-tuples.md)
- [A device with no wake-up receiver and a very short period was never reached](bug-short-wake-period-never-met.md)
- [A wide read was neither served nor refused](bug-wide-read-never-commits.md)
- [A gateway that had returned never got its cell back](bug-cell-stays-on-its-backup.md)
- [A wiped button lost its logged events in silence](bug-wipe-drops-logged-events.md)
- [A rule on long sleepers never committed](bug-deep-sleepers-are-never-served.md)
- [A `safety` call waited for seconds while badges swamped its cell](bug-safety-call-waits-in-a-swamped-cell.md)
- [An emulated chip fell silent for good](bug-chips-frame-is-lost-in-the-air.md)
- [Reports stayed spaced for 20 s after a blackout](bug-spacing-outlasts-a-blackout.md)
- [A torn record moved an output twice](bug-torn-record-moves-an-output-twice.md)
- [Rounds in a deep cell slowed each other](bug-deep-rounds-collide.md)
- [A slow or lossy link to the radio breaks the time limits](bug-bad-link-to-the-radio.md)
- [A late frame of an earlier life hid a wiped device](bug-late-frame-hides-a-wiped-device.md)
- [A gateway's old silence left a healthy device out](bug-old-silence-leaves-a-device-out.md)

### Replication and overload

- [A joining device's part showed applied before it had acted](bug-applied-before-snapshot.md)
- [A coordinator never started again after a building of one replica had moved to it](bug-coordinator-never-starts-after-a-move.md)
- [Far coordinators held locks past 30 s](bug-far-coordinators-hold-locks.md)
- [Fewer replicas kept a dead node](bug-fewer-replicas-keep-the-dead.md)
- [Following a large bag ran coordinators out of memory](bug-following-a-large-bag-kills-coordinators.md)
- [A new building waited for a founder that died as it was placed](bug-founder-dies-before-its-shard-begins.md)
- [A full disk was taken for a damaged one](bug-full-disk-advice.md)
- [A gateway that fell behind never caught up](bug-gateway-overload.md)
- [A coordinator with a hung disk counted as a spare](bug-hung-disk-counts-as-spare.md)
- [A node with a hung disk hid a new building](bug-hung-disk-node-hides-a-new-building.md)
- [A late message made a node deaf to a peer](bug-late-message-deafens-node.md)
- [A grown cluster was founded anew, empty](bug-lone-founder-wiped.md)
- [A site's only coordinator ran a building that had moved away](bug-lone-site-trusts-an-old-disk.md)
- [A new building was placed on two dead coordinators](bug-new-building-founded-on-two-dead-nodes.md)
- [A new building waited for a founder whose disk hung](bug-new-shard-waits-for-a-hung-founder.md)
- [Four new coordinators founded a cluster while the lone one that they were to join was stopped](bug-newcomers-found-over-a-lone-node.md)
- [A missing newest log file went unnoticed](bug-newest-log-file-missing.md)
- [Four of five could not found a cluster without coordinator-1](bug-no-founding-without-coordinator-1.md)
- [Two coordinators that were removed together never learnt it](bug-nodes-removed-together-are-never-told.md)
- [An old disk at a site led alone, and overwrote the others](bug-old-disk-at-a-site-undoes-commits.md)
- [An old disk split a grown cluster, and a wiped node never rejoined](bug-old-disk-serves-alone.md)
- [A pause after old disks repeated a stage](bug-old-disks-repeat-a-stage.md)
- [One cell's safety rounds filled the leader's window](bug-one-cell-fills-the-window.md)
- [One error stopped every leader in turn](bug-one-error-stops-every-leader.md)
- [One room holds a majority](bug-one-room-holds-a-majority.md)
- [An overloaded leader did less (partly open)](bug-overloaded-leader-does-less.md)
- [A coordinator that was paused for 11 minutes committed commands a second time](bug-paused-coordinator-commits-a-command-twice.md)
- [Four of five waited for the fifth, whose log had once been empty](bug-recovery-waits-for-a-once-empty-member.md)
- [On a busy machine a coordinator can take over 5 s to rejoin](bug-rejoin-by-snapshots-is-slow.md)
- [A removed coordinator went on listing itself](bug-removed-node-is-never-told.md)
- [`member add` and `apply` moved replicas to a dead coordinator](bug-replicas-move-to-a-dead-node.md)
- [With two coordinators and one replica, a restarted building waits for the other coordinator](bug-restart-waits-for-the-other-of-two.md)
- [A coordinator that had been away answered from its old directory](bug-returning-coordinator-answers-from-old-directory.md)
- [Rough cells miss other time limits](bug-rough-seeds.md)
- [service-stops-on-bad-days](bug-service-stops-on-bad-days.md)
- [A building added while a node was dead never started](bug-shard-never-founded.md)
- [A slow leader kept its building](bug-slow-leader-stays.md)
- [A lasting match in a rough cell is not served within 30 s](bug-slow-recovery.md)
- [A coordinator that woke slowly still committed old commands](bug-slow-thaw-commits-a-command-twice.md)
- [The status calls the only bridge safe to restart](bug-status-calls-the-only-bridge-safe.md)
- [An error that met every leader's tick left its building without one (partly open)](bug-unblamed-error-leaves-no-leader.md)
- [The p99 stayed high after a restart](bug-p99-stays-high-after-a-restart.md)
- [A slow disk counted as a spare](bug-slow-disk-counts-as-a-spare.md)
- [Rules stayed out after a slow log](bug-slow-log-locks-rules-out.md)
- [Earlier stalls slowed a failover](bug-stalls-slow-the-next-failover.md)
- [A cell stayed with a gateway that could not hear its devices](bug-cell-stays-with-a-deaf-gateway.md)
- [A leader of the catalog that had been cut off denied new tokens](bug-cut-off-catalog-leader-denies-a-token.md)
- [A late message made its sender seem far, and a lock never ended](bug-late-message-lengthens-the-round-trip.md)
- [A new leader started a pump after an exempt command that it had not heard of](bug-next-leader-forgets-an-exempt-command.md)
- [Deep sleepers stay locked, and overspend, after an outage](bug-sleepers-after-an-outage.md)
- [A stage never outwaits a slow home](bug-stage-never-outwaits-a-slow-home.md)
- [The plant's check took a breaker's wait for a new failure](bug-check-blames-a-breakers-wait.md)
- [An event of a withheld part is taken twice](bug-withheld-part-gives-its-event-back.md)
- [A withheld `safety` put raised `hold-ended`](bug-withheld-put-claims-to-end-a-hold.md)
- [Differing cluster files founded a second cluster](bug-differing-files-found-a-second-cluster.md)
- [A busy building's late answers passed for silence](bug-far-work-is-unanswered.md)
- [Two slow disks were both safe to restart](bug-two-slow-disks-pass-for-spares.md)
- [Rules that share only a store bag in another building superseded each other's events](bug-far-store-bag-makes-rivals.md)
- [A device at the slow pace voted just after the deadline](bug-slow-pace-misses-the-deadline.md)
- [One unlucky round shut out a safety rule for 30 s](bug-unlucky-round-shuts-out-safety.md)

### Security

- [A token could hold under anybody's name](bug-any-owner.md)
- [A token with an at sign could not override](bug-at-sign-token.md)
- [A gateway that had left the site could not be revoked](bug-departed-gateway-cannot-be-revoked.md)
- [Certificates expired with no warning, and were listed as good](bug-expired-certificate-shows-good.md)
- [A waiting transaction committed after its token had expired](bug-expired-token-still-commits.md)
- [An extra role took away the right to read units](bug-extra-role-takes-away-units.md)
- [An `init` that failed halfway said that nothing had changed](bug-failed-init-changes-the-secret-and-exits-2.md)
- [A new cluster with old secrets repeated nonces](bug-fresh-cluster-repeats-nonces.md)
- [Two people with one name were one person](bug-identity-by-name.md)
- [`init` failed on a long gateway name](bug-init-fails-on-long-gateway-name.md)
- [A minority that led a building denied a new token and building](bug-minority-with-one-leader-denies-a-token-and-a-key.md)
- [A new cluster on old credentials could repeat downlink nonces](bug-nonces-repeat-after-a-new-founding.md)
- [A person who was revoked at a site kept a session](bug-person-revoked-at-a-site-keeps-a-session.md)
- [A renewal did not end the old certificate](bug-renew-without-folder-ends-nothing.md)
- [A renewal dropped a coordinator's host names](bug-renewal-drops-host-names.md)
- [A gateway that starts again trusts a revoked coordinator](bug-revocation-gaps.md)
- [A revocation took the majority away](bug-revoke-costs-the-majority.md)
- [A revoked gateway came back on a renewal](bug-revoke-misses-unused-renewal.md)
- [A revoked token still changed things](bug-revoked-token-finishes-request.md)
- [A revoked token's stream got later outcomes](bug-revoked-token-still-gets-outcomes.md)
- [A scoped reader sees names from outside the scope](bug-scope-leaks-text.md)
- [A waiting transaction committed after its session had ended](bug-signed-out-session-still-commits.md)
- [One device's keys could forge its cell's downlink](bug-stolen-sensor-moves-its-cell.md)
- [Connections that had not finished their TLS handshake were not counted](bug-tls-handshakes-pass-the-limit.md)
- [A token could not be revoked by the spelling that made it](bug-token-cannot-be-revoked-as-it-was-spelt.md)
- [An incarnation that was given twice could repeat uplink nonces](bug-uplink-nonces-can-repeat.md)

### Site edits

- [A count with a template's variable in a string was always 0](bug-aggregate-ignores-template-string.md)
- [Aggregates kept old readings after a swap of names](bug-aggregate-keeps-readings-of-swapped-sensors.md)
- [`apply` disarmed a safety rule](bug-apply-disarms-safety-rule.md)
- [`apply` dropped a full bag](bug-apply-drops-a-full-bag.md)
- [`apply` passed over an edit of `holds` in silence](bug-apply-ignores-bag-edit.md)
- [An edit lifted a seven-day lock-out without a word](bug-apply-lifts-timed-safety-hold.md)
- [`apply --building` moved another building's plant](bug-apply-to-one-building-moves-the-others.md)
- [A borrowed unit ran at its old room's speed](bug-borrowed-unit-drops-hold.md)
- [A Brick import gave two air handlers one label](bug-brick-labels-confuse-things-of-one-name.md)
- [A Brick import left laboratories and offices out of `rooms`](bug-brick-rooms-omit-laboratories.md)
- [`where` skipped a box that two air handlers feed](bug-brick-where-skips-a-box-with-two-feeders.md)
- [A disable was lost if it came while its zone was being renamed](bug-disable-during-a-rename-is-lost.md)
- [A disabled rule fired after an edit](bug-disable-lost-when-home-moves.md)
- [An import dropped alarm limits without a note](bug-ede-alarm-limits-dropped-without-a-note.md)
- [A maker's EDE export was refused](bug-ede-export-is-refused.md)
- [A stage that an edit made impossible was tried for ever](bug-edit-strands-a-stage.md)
- [A rule that was edited got a `missed` for a match that it then served](bug-edited-rule-gets-a-false-missed.md)
- [A rule that was given a timer got a `missed` for a match that it had tried](bug-edited-rule-with-a-timer-gets-a-false-missed.md)
- [An edit that `plan` called harmless lifted holds and lost events](bug-harmless-edit-lifts-safety-holds.md)
- [Removing a device crashed the leader](bug-health-of-a-removed-device.md)
- [An interlock with a template's variable in a string forbade nothing](bug-interlock-ignores-template-string.md)
- [An interlock could be removed without `--disarm`](bug-interlock-removed-without-disarm.md)
- [Moving a building fired an unchanged rule again](bug-moving-a-building-fires-a-rule-again.md)
- [A unit with a max of 60 was driven to 90](bug-narrowed-range-drives-past-max.md)
- [A new device showed `ok` on a removed one's word](bug-new-device-inherits-a-removed-ones-health.md)
- [A hold that waited after then was stranded](bug-owed-hold-escapes-plan.md)
- [`rouse plan` failed on a large site](bug-plan-fails-on-a-large-site.md)
- [`plan` judged rules on the clock by the old time zone](bug-plan-goes-by-the-old-time-zone.md)
- [`plan` hid the firings that follow an upgrade](bug-plan-hides-firings-after-an-upgrade.md)
- [`plan` left a sensor that returns to service out of its aggregate](bug-plan-leaves-a-returning-sensor-out-of-an-aggregate.md)
- [`plan` listed a firing for an unchanged `let`](bug-plan-lists-a-firing-for-an-unchanged-let.md)
- [`plan` listed firings for a renamed room that kept its matches](bug-plan-misjudges-a-renamed-room.md)
- [`plan` named the wrong rules on `health`](bug-plan-misjudges-health-rules.md)
- [`plan` missed a waiting rule that the edit frees](bug-plan-misses-a-rule-that-an-edit-frees.md)
- [`plan` and `replay` missed a schedule that a new time zone moves](bug-plan-misses-a-schedule-in-a-new-zone.md)
- [plan did not list a firing that followed a rename](bug-plan-omits-firing-after-rename.md)
- [A point was removed under a prepared branch](bug-point-removed-under-a-promise.md)
- [A late join of an earlier life shut a device out](bug-refitted-device-stays-refused.md)
- [A refused edit disabled a rule, and a rollback brought back an order that had been ended](bug-refused-apply-disables-a-rule.md)
- [Boards with new keys and old flash never joined](bug-rekeyed-board-never-joins.md)
- [A removed device's part showed applied](bug-removed-device-shows-applied.md)
- [A new name and cell together dropped a safety hold](bug-rename-and-move-drops-holds.md)
- [A rename called people for an acknowledged alarm](bug-rename-calls-for-an-acknowledged-alarm.md)
- [A rename cleared the alarms of its device and rule](bug-rename-clears-a-live-alarm.md)
- [A rule in another building never fired again after a rename](bug-rename-leaves-stale-copy.md)
- [A rename lost a committed part](bug-rename-loses-a-commit.md)
- [A part became pending on hardware that never voted](bug-rename-onto-a-promised-name.md)
- [A rename made a dead device healthy](bug-rename-revives-a-dead-device.md)
- [A pending part showed applied after a rename](bug-rename-shows-applied.md)
- [A drive that gets a new name and address at once is written its initial values](bug-rename-with-a-new-address-writes-initial.md)
- [A renamed building's history and alarms vanished](bug-renamed-building-loses-history.md)
- [A unit that was put back under another name lost its last command](bug-renamed-device-put-back-loses-its-command.md)
- [A disabled rule with a `hold` fired when it was renamed](bug-renamed-hold-rule-escapes-disable.md)
- [Renaming a room ended an alarm whose cause lasted](bug-renamed-room-ends-a-live-alarm.md)
- [Renaming a room lost a put that waited for its bag](bug-renamed-room-loses-a-waiting-put.md)
- [A rule that was renamed with its room's bags fired again](bug-renamed-rule-fires-again.md)
- [A disabled template that was renamed did not cover its new rules](bug-renamed-template-gains-enabled-rules.md)
- [`replace` disarmed a safety rule unasked](bug-replace-disarms-a-safety-rule-unasked.md)
- [During an upgrade, `replace` disarmed a safety rule unasked](bug-replace-disarms-during-an-upgrade.md)
- [A replay lost the readings of a renamed sensor](bug-replay-loses-a-renamed-sensor.md)
- [`replay` missed what a rule stores, and when an alarm comes](bug-replay-misses-what-a-rule-stores.md)
- [A replay left out commands to store bags](bug-replay-omits-commands-to-store-bags.md)
- [A replay left out commands from before a rename](bug-replay-omits-commands-under-former-names.md)
- [A replay left out readings from before a rename](bug-replay-omits-in-silence.md)
- [A replay split a person's transaction](bug-replay-splits-a-persons-transaction.md)
- [`replay` took a renamed probe's limit alarm for another](bug-replay-takes-a-renamed-limit-for-another.md)
- [Rolling back a first `hardware_id` named a unit that does not exist](bug-rollback-of-an-id-names-no-unit.md)
- [Rolling back a rename let a replaced unit back in](bug-rollback-of-rename-readmits-old-unit.md)
- [A disabled rule fired when it was renamed with its devices](bug-rule-renamed-with-its-room-escapes-disable.md)
- [A rule that an edit moves can fire in both homes](bug-slow-move-fires-in-both-homes.md)
- [A site of 1 MB ran a majority out of heap](bug-small-site-exhausts-coordinators.md)
- [Swapping two rooms' detectors ended the order that disabled one room's rule](bug-swapped-detectors-end-a-disable.md)
- [Rooms that swap names fire their rules again](bug-swapped-rooms-fire-again.md)
- [A short disable of a template ended a longer one of its rule](bug-template-disable-ends-longer-disable.md)
- [A template's name stayed unfilled in a string](bug-template-name-in-string.md)
- [A unit under a new name repeated nonces](bug-unit-under-a-new-name.md)
- [Two units that swapped ids across buildings both stopped working](bug-units-swapped-across-buildings.md)
- [A rule that only watched changed whose hold another rule released](bug-watch-only-rule-redirects-a-release.md)
- [`where has` dropped a line with no warning](bug-where-has-drops-a-line-without-warning.md)
- [A replay left out a command that came just before its end](bug-replay-omits-its-last-command.md)
- [A reason passes for a rollback](bug-why-passes-for-a-rollback.md)
- [A new device inherited a latch](bug-new-device-inherits-a-latch.md)
- [A rename raised `missed` for a far rule that then fired](bug-rename-misses-a-far-match.md)
- [A renamed rule that takes tuples raises `missed`, and then fires](bug-renamed-taker-raises-missed.md)
- [A renamed rule raised `missed` for an event that it had served](bug-renamed-rule-misses-an-event-that-it-took.md)

### Tests and checks

- [One cell's record ran 17 ms ahead of the others](bug-bench-clock-read-twice.md)
- [The test bench's rollback made a disk that never was (fixed)](bug-bench-rollback-tears-the-disk.md)
- [The check `one-result` refuses `superseded` for a rule that an edit added](bug-check-refuses-an-added-rules-superseded.md)
- [Two checks misjudged commits that waited in a starved log](bug-checks-misjudge-a-starved-log.md)
- [The check on missed matches saw too much, and too little](bug-checks-raise-false-alarms.md)
- [`fresh-votes` took a sample within the deadband for a contradiction](bug-deadband-check-sees-a-wipe-as-a-contradiction.md)
- [An expectation missed a short change](bug-expectation-misses-a-short-change.md)
- [A later commit was credited to an expected firing that never happened](bug-expects-does-not-fail.md)
- [independent-check-misjudges](bug-independent-check-misjudges.md)
- [Random histories with jams lost a match, and recorded some that never were](bug-match-oracle.md)
- [The seeded simulation recorded faults as worse than they were](bug-soak-excuses-too-much.md)
- [Tests stepped round a bug](bug-tests-step-round-a-bug.md)
- [tests-step-round-a-bug, in the independent check](bug-tests-step-round-a-bug-independent-check.md)
- [A rule lost its turn at a promised point](bug-tests-step-round-a-bug-waiting.md)
- [Tests that depended on timing](bug-tests-that-race.md)
- [`rouse verify` passed what it should have failed](bug-verify-is-blind.md)
- [The judge called skipped readings false misses in a run that was cut short](bug-peak-records-a-false-miss.md)

### Transactions and rules

- [An abort was committed by the next leader](bug-abort-is-committed-by-next-leader.md)
- [One valid transaction froze its building's leader](bug-chained-lines-freeze-a-leader.md)
- [A commit came after its sensor had been let go](bug-commit-outlives-its-sensor-lock.md)
- [A transaction passed an older one, gave way to it and passed it again, without end](bug-convoy-passes-and-gives-way-for-ever.md)
- [A foreign value under a hold was erased with no alarm](bug-covered-foreign-slot-is-erased.md)
- [A deadline blamed the bag at which the last round was queued for a moment](bug-deadline-blames-a-moments-queue.md)
- [A line that takes a token chose before the line above it](bug-early-line-chooses-first.md)
- [A run of elections passed for an outage of all coordinators](bug-elections-pass-for-an-outage.md)
- [`else` committed although its `if` had become true](bug-else-commits-while-its-if-is-true.md)
- [`else` ran although the `if` could be true](bug-else-for-a-missing-tuple.md)
- [An `else` committed although a `none` below a `get` had become false](bug-else-ignores-a-none-below-a-get.md)
- [An `else` never ran for a value that is not a number](bug-else-never-runs-for-a-non-number.md)
- [An `else` waited although it could be met](bug-else-tries-one-choice.md)
- [An `else` could never be met](bug-else-variable-captured.md)
- [A stale vote was reported as younger than it was](bug-vote-age-told-too-low.md)
- [Two matches may count as one when the break between them comes late or never](bug-unpublished-break-joins-two-matches.md)
- [A change of leader can join two cascades](bug-failover-joins-two-cascades.md)
- [A new leader throttled a short cascade for one that had ended](bug-failover-throttles-a-finished-cascade.md)
- [Each change of leader gave a loop another 32 free firings](bug-failover-unthrottles-a-loop.md)
- [An `else` across buildings never ran while its first bag was busy](bug-far-else-starves-on-a-busy-bag.md)
- [An `else` across buildings never ran while a sensor in its guard kept reporting](bug-far-else-starves-on-a-changing-reading.md)
- [A gateway that was frozen by turns kept locks until that ended](bug-frozen-gateway-keeps-locks.md)
- [A join committed with a newer tuple although the oldest could match](bug-join-passes-over-an-older-tuple.md)
- [A join passed over its oldest choice because of a transaction that came after it](bug-join-sees-a-later-transaction.md)
- [A key's answer changed at a failover](bug-key-answer-flips.md)
- [A leader showed a part's state, and an alarm's id, before its log had them](bug-leader-shows-what-is-not-logged.md)
- [Loops of rules ran free](bug-loop-is-not-throttled.md)
- [A loop ran free if one of its rules had a variable twice in a line](bug-loop-with-a-variable-twice-runs-free.md)
- [A new rule missed matches from before its time](bug-new-rule-misses-the-past.md)
- [A name used again after a `none` crashed every leader](bug-none-variable-used-again.md)
- [A `none` with one new variable twice stopped the leader](bug-none-with-a-variable-twice.md)
- [Another gateway's stamp passed as fresh](bug-old-gateway-stamp-passes-as-fresh.md)
- [A vote for the last leader's part counted for the next leader's](bug-old-ready-counts-for-new-part.md)
- [An old vote made the leader's loop spin](bug-old-vote-between-late-steps.md)
- [An operator's command refused a hold that outranks it](bug-operator-refuses-a-higher-slot.md)
- [A rule that wrote a note beside what it reads was throttled as a loop](bug-own-note-throttles-a-rule.md)
- [A branch in doubt blinds a sensor](bug-reader-in-doubt-blinds-a-sensor.md)
- [Readers of one fan held up a `safety` rule (open)](bug-readers-of-a-fan-block-a-safety-rule.md)
- [A rule saw half of a commit](bug-rule-sees-half-a-transaction.md)
- [Comfort commands held up smoke control](bug-safety-behind-comfort.md)
- [A safety transaction that had waited for a tuple ranked last](bug-safety-loses-its-head-start.md)
- [A safety request took its permit after just over 1.5 s](bug-safety-permit-taken-late.md)
- [A search passes over a tuple with which a line cannot be worked out](bug-search-passes-over-a-fault.md)
- [Aggregates, labels and settings gave wrong answers at their edges](bug-sequences-at-their-edges.md)
- [An `rd` of a slot chose before the line above it](bug-slot-read-chooses-first.md)
- [A slow log aged a vote past two seconds](bug-slow-log-ages-a-vote.md)
- [A search that could not end kept writers out of its bag for good](bug-stilled-bag-starves-its-writers.md)
- [A store bag gave a tuple that was not the oldest](bug-store-bag-order.md)
- [A suspended machine committed on an old vote](bug-suspended-leader-commits-old-vote.md)
- [A client crashed another building's leader](bug-too-many-lines-for-another-shard.md)
- [Doors that count in two buildings jammed (partly open)](bug-two-counter-jam.md)
- [A `safety` rule that waited for a device's health called nobody](bug-unjudged-device-silences-a-safety-rule.md)
- [One waiting `else` took half a processor](bug-waiting-else-keeps-a-leader-busy.md)
- [A waiting safety transaction could lose a tuple in another building](bug-waiting-safety-loses-a-far-tuple.md)
- [A waiting safety request lost its tuple while it regained its head start](bug-waiting-safety-loses-to-comfort.md)
- [A loop opened a damper for a fan that had been stopped](bug-waiting-loop-follows-a-replaced-command.md)

### Upgrades

- [Until an upgrade was finished, a wrong clock still ended a long hold early](bug-hold-ends-early-in-an-upgrade.md)
- [A leader and its followers differed during an upgrade](bug-leader-and-followers-differ-in-upgrade.md)
- [Old firmware would have moved an output to the older value](bug-newer-value-lost-on-old-firmware.md)
- [Some bugs of 0.2.0 lasted until the upgrade was finished](bug-old-bugs-last-through-an-upgrade.md)
- [A radio driver written for 0.2.0 would have gone unheard](bug-old-radio-driver-unheard.md)
- [Any upgraded cluster took a disk from before the upgrade for its own](bug-old-release-disk-names-no-cluster.md)
- [The apply after an upgrade from 0.1.0 ended a safety hold](bug-upgrade-apply-ends-safety-hold.md)
- [The manual said that events outlast the upgrade from 0.1.0](bug-upgrade-from-0.1.0-expires-events.md)
