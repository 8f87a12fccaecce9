# Mended bugs

`journal/index` writes this page.

## Alarms and records

- [Acknowledging deleted an alarm whose cause lasted](alarms-and-records/ack-clears-a-live-alarm.md)
- [An acknowledged `left-out` hid a smoke command](alarms-and-records/acknowledged-left-out-hides-a-smoke-command.md)
- [An acknowledged level hid its own return](alarms-and-records/acknowledged-level-hides-its-return.md)
- [A room's alarm closed when its rule fired for another room](alarms-and-records/alarm-closes-when-its-rule-names-another-room.md)
- [An alarm's id was given out again after a restore or a forced recovery](alarms-and-records/alarm-ids-are-used-again.md)
- [A fridge that was warm during a gateway's outage raised nothing](alarms-and-records/alarm-lost-in-gateway-outage.md)
- [An alarm that named two zones was shown to neither](alarms-and-records/alarm-naming-two-zones-reaches-neither.md)
- [The alarm of a rule with alternatives ended while its match lasted](alarms-and-records/alarm-of-alternatives-ends-at-once.md)
- [`rouse alarms` exited with 0 while a building was down](alarms-and-records/alarms-exits-0-without-a-building.md)
- [The history had no hold's priority, owner or length (fixed)](alarms-and-records/audit-drops-hold-details.md)
- [A hole in the audit spreads to new disks](alarms-and-records/audit-hole-spreads-to-new-disks.md)
- [The audit lacked some failures of `manual` and `safety` work](alarms-and-records/audit-lacks-failures.md)
- [The audit finds nothing for a point](alarms-and-records/audit-misses-a-point.md)
- [A dead device that came back into service showed `ok`](alarms-and-records/back-in-service-revives-a-dead-device.md)
- [A rule that cannot commit tells nobody](alarms-and-records/blocked-rule-is-silent.md)
- [A safety rule's match of a millisecond raised no alarm](alarms-and-records/brief-match-raises-no-alarm.md)
- [`cluster-down` takes seven seconds](alarms-and-records/cluster-down-takes-seven-seconds.md)
- [An outage of the coordinators hid an excursion](alarms-and-records/coordinator-outage-hides-an-excursion.md)
- [Daily rows of a trend slipped by an hour](alarms-and-records/daily-trend-slips-after-summer-time.md)
- [A damaged date in the history hides commits](alarms-and-records/damaged-history-date-hides-commits.md)
- [A damaged newest audit file passes for a whole audit](alarms-and-records/damaged-newest-audit-file-passes-for-whole.md)
- [The alarm for a dead detector missed a fire that came late](alarms-and-records/dead-detector-alarm-misses-a-late-fire.md)
- [A cell with a dead radio stayed healthy](alarms-and-records/dead-radio-stays-ok.md)
- [Disks filled with no warning](alarms-and-records/disks-fill-without-warning.md)
- [An edited escalation misses an open alarm](alarms-and-records/edited-escalation-misses-an-open-alarm.md)
- [Elections kept a dead device healthy](alarms-and-records/election-resets-heartbeat.md)
- [A coordinator on an empty disk cleared every alarm](alarms-and-records/empty-coordinator-clears-all-alarms.md)
- [An escalation's route was told that a recurring alarm had cleared](alarms-and-records/escalation-route-gets-a-false-cleared.md)
- [Failed writes pushed the history out](alarms-and-records/failed-history-writes-push-out-the-history.md)
- [Each change of leader posted the alarm of a dead radio as cleared](alarms-and-records/failover-clears-radio-alarm.md)
- [A failover closed the alarm of a rule that waited to fire again](alarms-and-records/failover-closes-a-live-alarm.md)
- [The status lacks some alarms after a change of leader](alarms-and-records/failover-hides-noticed-alarms.md)
- [A probe that breaks in another building ends a rule's alarm](alarms-and-records/far-broken-probe-ends-an-alarm.md)
- [The webhook posted a fire behind lesser alarms](alarms-and-records/fire-waits-behind-lesser-alarms.md)
- [A coordinator would stop rather than delete routine history](alarms-and-records/full-disk-stops-for-history.md)
- [A high alarm stayed active in the low limit's deadband](alarms-and-records/high-alarm-stays-in-the-low-deadband.md)
- [A step of the clock hid decisions](alarms-and-records/history-clock-step.md)
- [The history's export stopped at its limit without a word](alarms-and-records/history-export-cut-in-silence.md)
- [A command whose output could not be written exited with 0](alarms-and-records/history-export-on-a-full-disk-exits-0.md)
- [Changing members or disks lost the history](alarms-and-records/history-lost-by-member-add.md)
- [A point's history emptied after 5 s](alarms-and-records/history-of-a-point-empties-after-5-s.md)
- [The history listed lost commits after forcing](alarms-and-records/history-wrong-after-forcing.md)
- [A replay of much audit can exhaust the heap](alarms-and-records/large-audit-fills-the-heap-at-a-restart.md)
- [A late timed match was silent while its rule waited for a device's health](alarms-and-records/late-timed-match-in-a-health-wait-is-silent.md)
- [A status could lack the alarm of a commit](alarms-and-records/left-out-alarm-is-late.md)
- [Limit alarms took the room of `safety`'s alarms](alarms-and-records/limit-alarms-take-safetys-room.md)
- ["May have missed a match" is raised though no detector died (meant)](alarms-and-records/live-detector-is-called-silent.md)
- [A lost notice of a change raised a false alarm (mended)](alarms-and-records/lost-cov-notice-raises-a-false-alarm.md)
- [A power cut took the news of a lost event](alarms-and-records/lost-event-unreported.md)
- [Readings that 0.4.0 logged under a wrong date stay hidden](alarms-and-records/misdated-trends-of-0-4-0-stay-hidden.md)
- [A missing audit file passes for a whole audit](alarms-and-records/missing-audit-file-passes-for-whole.md)
- [One full disk hides trends that others hold](alarms-and-records/one-full-disk-hides-trends-that-others-hold.md)
- [An outage made an old reading look new](alarms-and-records/outage-makes-an-old-reading-look-new.md)
- [A `fault` was reported as cleared when its part became overdue](alarms-and-records/overdue-alarm-clears-fault.md)
- [An `overflow` alarm could never be ended](alarms-and-records/overflow-alarm-never-clears.md)
- [A rename closed the alarm `left-out`](alarms-and-records/rename-closes-a-left-out-alarm.md)
- [An alarm that opened again escalated at once](alarms-and-records/reopened-alarm-escalates-at-once.md)
- [A bed that called again hid under its acknowledged alarm](alarms-and-records/returning-bed-hides-under-its-old-alarm.md)
- [A zone's route got an all-clear when its gateway died](alarms-and-records/route-gets-all-clear-when-its-gateway-dies.md)
- [A role on one zone did not see that its building was paused](alarms-and-records/scope-hides-paused-alarm.md)
- [A second call raises no alarm while the first stands](alarms-and-records/second-call-raises-no-alarm.md)
- [A shared gateway's alarm reached one of its two buildings](alarms-and-records/shared-cell-alarm-misses-a-route.md)
- [A shelved alarm calls again with a new reading](alarms-and-records/shelved-alarm-calls-with-a-new-reading.md)
- [Shelving one alarm silenced all of its rule's](alarms-and-records/shelving-one-alarm-silences-others.md)
- [Small files pushed the history out](alarms-and-records/small-files-push-out-the-history.md)
- [A fridge that froze hid under its acknowledged "too warm"](alarms-and-records/too-cold-hides-under-too-warm-alarm.md)
- [A trend dropped repeats at a snapshot](alarms-and-records/trend-drops-repeats-at-a-snapshot.md)
- [A gap hid commands that were carried out](alarms-and-records/trend-gap-hides-a-command.md)
- [A trend lacked two commands from another building](alarms-and-records/trend-lacks-far-commands.md)
- [The trend of a point with many dots is not found](alarms-and-records/trend-of-a-dotted-point-is-not-found.md)
- [Trends freeze after a clock is put right](alarms-and-records/trends-freeze-after-a-clock-is-put-right.md)
- [Trends were out of order under load](alarms-and-records/trends-out-of-order-under-load.md)
- [Trends under a clock that was ahead](alarms-and-records/trends-under-a-clock-that-was-ahead.md)
- [A ward got an all-clear when its gateway died](alarms-and-records/ward-gets-all-clear-when-its-gateway-dies.md)
- [A webhook's alarms share the id null](alarms-and-records/webhook-alarms-share-a-null-id.md)
- [A webhook took a rerouted alarm for cleared](alarms-and-records/webhook-clears-a-rerouted-live-alarm.md)
- [A large `Retry-After` ended the webhook](alarms-and-records/webhook-dies-on-a-large-retry-after.md)
- [The webhook ignored a `Retry-After` that was a date](alarms-and-records/webhook-ignores-a-retry-after-date.md)
- [A receiver was left believing that an active alarm was shelved](alarms-and-records/webhook-left-believing-alarm-shelved.md)
- [The webhook repeated for ever after a 204 with a body](alarms-and-records/webhook-repeats-for-ever-after-a-204.md)
- [An outage erased a wired point's trend back to its last change](alarms-and-records/wired-trend-erased-back-to-last-change.md)

## Backups and recovery

- [A backup that was taken on a fast clock could not be restored](backups-and-recovery/backup-from-the-future.md)
- [A backup had the new site and the old devices](backups-and-recovery/backup-in-an-apply-loses-a-slot-token.md)
- [A backup from the middle of an upgrade did not suit its own cluster](backups-and-recovery/backup-in-an-upgrade.md)
- [A backup left out a former building's alarms and keys](backups-and-recovery/backup-omits-former-buildings-alarms.md)
- [After an upgrade, a backup could not reach devices with no wake-up receiver](backups-and-recovery/backup-speaks-old-protocol-to-new-firmware.md)
- [A building that was added after the backup gave its ids out twice](backups-and-recovery/building-added-after-backup-reuses-ids.md)
- [`compare` agreed with a hold that `resume` then ended](backups-and-recovery/compare-misses-a-momentary-hold.md)
- [A coordinator started on a copy of another's data folder](backups-and-recovery/coordinator-starts-on-anothers-folder.md)
- [Edits did nothing after the catalog was forced](backups-and-recovery/edits-void-after-forced-catalog.md)
- [A restore that could not succeed paused the buildings that it reached](backups-and-recovery/failed-restore-pauses-in-silence.md)
- [A put to another site was lost after a vouch](backups-and-recovery/far-put-after-vouch-is-lost.md)
- [Forcing recovery wiped shards that were serving](backups-and-recovery/force-wipes-healthy-shard.md)
- [A forced catalog gave out old files as those in force](backups-and-recovery/forced-catalog-passes-old-files-as-in-force.md)
- [After the catalog was forced, the next `apply` swapped two devices](backups-and-recovery/forced-catalog-swaps-devices.md)
- [A forced recovery loses a tuple from another site](backups-and-recovery/forced-recovery-loses-a-far-tuple.md)
- [A forced recovery ran a stage twice](backups-and-recovery/forced-recovery-runs-a-stage-twice.md)
- [A forced shard stayed on an old site](backups-and-recovery/forced-shard-keeps-old-site.md)
- [A forced shard that restarted at once was not paused](backups-and-recovery/forced-shard-not-paused.md)
- [A fresh backup's acknowledgement covers a cause that has returned unchanged](backups-and-recovery/fresh-backup-acknowledges-an-equal-reading.md)
- [A full temporary folder makes a backup seem damaged](backups-and-recovery/full-temp-folder-calls-a-backup-damaged.md)
- [Rules on `health` fired after a restore](backups-and-recovery/health-rules-fire-after-restore.md)
- [A hung disk stranded a restore, and a revocation](backups-and-recovery/hung-disk-strands-restore-and-revocation.md)
- [A backup could exhaust the heap of the coordinator that restored it](backups-and-recovery/large-backup-exhausts-the-heap.md)
- [A limit alarm judged a reading that only the backup had](backups-and-recovery/limit-alarm-judges-a-restored-reading.md)
- [A site's only coordinator served from an old disk when it heard nobody](backups-and-recovery/lone-old-disk-serves-a-moved-building.md)
- [A log that had lost its end served on](backups-and-recovery/lost-log-goes-unnoticed.md)
- [Moving a building let its old disk serve](backups-and-recovery/moving-a-building-lets-its-old-disk-serve.md)
- [A busy campus got no backup](backups-and-recovery/no-backup-on-a-bad-day.md)
- [An old backup runs waiting stages at once](backups-and-recovery/old-backup-runs-stages-at-once.md)
- [A backup of 0.4.0 was refused for an aggregate in a template](backups-and-recovery/old-backup-with-a-template-is-refused.md)
- [A backup of 0.4.0 was refused for a bar in a label](backups-and-recovery/old-backup-with-bars-is-refused.md)
- [An old disk served its other building](backups-and-recovery/old-disk-serves-its-other-building.md)
- [A node of the lost cluster corrupted the restored one](backups-and-recovery/old-member-wrecks-restored-cluster.md)
- [After an older backup, rules on `health` still fired at `resume`](backups-and-recovery/older-backup-lacks-health.md)
- [A site's only coordinator served from an old disk, if its building had not moved](backups-and-recovery/only-replica-goes-back-unnoticed.md)
- [A coordinator refused the backup that it had just taken](backups-and-recovery/own-backup-refused-as-too-large.md)
- [The steps of a recovery could not be followed](backups-and-recovery/recovery-steps-cannot-be-followed.md)
- [A restore that could never succeed overwrote the bags first](backups-and-recovery/refused-restore-leaves-a-building-stuck.md)
- [After the catalog was forced, `rouse replace` put old files in force](backups-and-recovery/replace-after-forced-catalog-reverts-site.md)
- [A replay was refused after a restore into a new cluster](backups-and-recovery/replay-is-refused-after-a-restore.md)
- [A restart silenced an old disk's witness](backups-and-recovery/restart-silences-an-old-disks-witness.md)
- [A restore that broke off before its first page left buildings that resumed](backups-and-recovery/restore-broken-off-before-first-page-resumes.md)
- [A restore checks the wrong clock](backups-and-recovery/restore-checks-the-wrong-clock.md)
- [A restore told each rule on another building's bag that it may have missed a match](backups-and-recovery/restore-doubts-far-rules.md)
- [A restore ended a lock-out](backups-and-recovery/restore-drops-timed-hold.md)
- [A restore dropped waiting events in silence](backups-and-recovery/restore-drops-waiting-events-in-silence.md)
- [A restore ended a hold of a minute or less, with no finding](backups-and-recovery/restore-ends-a-brief-hold.md)
- [A restore fired a rule on another building's aggregate again](backups-and-recovery/restore-fires-a-far-aggregates-rule-again.md)
- [A restored cluster forgot disabled rules, alarms and keys](backups-and-recovery/restore-forgets-disables-alarms-keys.md)
- [A restore into empty coordinators lost the rules' moments and rests](backups-and-recovery/restore-forgets-the-clock.md)
- [A restore that failed left other buildings paused](backups-and-recovery/restore-leaves-others-paused.md)
- [A restore opened a damper before its fan](backups-and-recovery/restore-opens-damper-before-its-fan.md)
- [A restore paused every building, and was then refused](backups-and-recovery/restore-pauses-and-is-refused.md)
- [A restore raised `blocked` and `missed` for a rule that never matched](backups-and-recovery/restore-raises-false-safety-alarm.md)
- [A restore ran a loop again](backups-and-recovery/restore-runs-a-loop-again.md)
- [A restore shelved an alarm again](backups-and-recovery/restore-shelves-a-live-alarm.md)
- [A restore shows a backup's reading for a tick](backups-and-recovery/restore-shows-a-backups-reading-for-a-tick.md)
- [A restore turned parts to `applied`](backups-and-recovery/restore-shows-applied.md)
- [A restore under new credentials shut out gateways that the old authority had renewed](backups-and-recovery/restore-shuts-out-new-authoritys-gateways.md)
- [A restore gave a timed hold a whole minute](backups-and-recovery/restore-stretches-a-timed-hold.md)
- [A restore let revoked credentials back in](backups-and-recovery/restore-undoes-revocations.md)
- [A new excursion hid under a backup's acknowledgement](backups-and-recovery/restored-acknowledgement-hides-a-new-alarm.md)
- [A repeat on an aggregate was not marked after a restore](backups-and-recovery/restored-aggregate-repeats-unmarked.md)
- [The restored audit of a returning building is hidden](backups-and-recovery/restored-audit-of-a-returning-building-is-hidden.md)
- [The catalog's restored audit would expire](backups-and-recovery/restored-catalog-audit-expires.md)
- [In a new cluster, a key's pending part showed `applied`](backups-and-recovery/restored-key-shows-applied.md)
- [A restored mark hid a new fire](backups-and-recovery/restored-mark-hides-a-new-fire.md)
- [Aggregates and loops moved plant on a backup's readings](backups-and-recovery/restored-reading-moves-plant.md)
- [A resume ends a hold of a minute or less](backups-and-recovery/resume-ends-a-brief-hold.md)
- [A slot with more or fewer tokens passed for agreeing](backups-and-recovery/resume-overwrites-slots-that-differ.md)
- [`resume` passed over a former building that was paused](backups-and-recovery/resume-skips-a-former-building.md)
- [`resume` went by a comparison of any age](backups-and-recovery/resume-trusts-an-old-comparison.md)
- [An order whose answer was lost ran twice, and undid a later one](backups-and-recovery/retried-order-undoes-a-later-one.md)
- [Devices that had left before a backup halted the restored building when they came back](backups-and-recovery/returning-devices-halt-restored-building.md)
- [After a restore, a fan that was put back went to its `initial`](backups-and-recovery/returning-fan-restarts-after-a-restore.md)
- [A rollback after a restore removed every device, rule and bag](backups-and-recovery/rollback-after-restore-empties-the-site.md)
- [A restore on a slow clock repeated epochs](backups-and-recovery/slow-clock-restore-deafens-devices.md)
- [A resume could pass over an interlock](backups-and-recovery/unguarded-resume.md)
- [A reading that nobody heard during a pause was dropped at `resume`](backups-and-recovery/unheard-reading-lost-at-resume.md)
- [A backup from just after an upgrade can restore other rules](backups-and-recovery/upgraded-backup-gains-a-rule.md)

## Batteries

- [After an outage, rules wait for a busy counter to calm down](batteries/breaker-waits-for-a-busy-counter.md)
- [A device with a tiny allowance refused work before its account was empty](batteries/budget-refuses-after-the-faults.md)
- [A busy door stopped opening](batteries/busy-door-stays-shut.md)
- [A gateway called a device for as long as the log stalled](batteries/calls-go-on-while-the-log-stalls.md)
- [A dead device with no wake-up receiver stayed `ok`, and its rule drained the live one](batteries/dead-deaf-device-drains-partner.md)
- [A dead fan drained a sensor](batteries/dead-fan-drains-sensor.md)
- [A rule whose firings committed by their `else` was locked out](batteries/else-locks-its-rule-out.md)
- [Rounds that failed in another building paced a rule for two hours](batteries/far-budget-outlasts-the-faults.md)
- [A device in another building kept its rule paced](batteries/far-device-locks-its-rule-out.md)
- [A flickering far sensor spent more than the table allows](batteries/flicker-drains-a-far-sensor.md)
- [Hurried acknowledgements spent a device that clients command often](batteries/hurried-acknowledgements-spend-a-device.md)
- [Pacing outlasted its cause](batteries/long-lockout.md)
- [Meetings were booked in no ration](batteries/meetings-are-not-rationed.md)
- [A new leader forgot what had been wasted](batteries/new-leader-forgets-waste.md)
- [Attempts that failed in quick succession were never paced](batteries/quick-failures-are-never-paced.md)
- [A restless point held up its device's smoke rule](batteries/restless-sensor-delays-safety.md)
- [A rule was not tried after the last fault](batteries/rule-is-not-tried-after-the-faults.md)
- [A restless sensor paid for votes that nobody used](batteries/sensor-offers-are-not-paced.md)
- [Devices spend past the battery table under a starved gateway](batteries/starved-gateway-drains-devices.md)
- [A rule stays paced after its gateway was starved](batteries/starved-gateway-locks-a-rule-out.md)
- [A device with a tiny allowance spent more than the table allows](batteries/tiny-allowance-is-overrun.md)
- [A rule that waited for a store tuple drained a device with no wake-up receiver](batteries/waiting-rule-drains-deaf-device.md)
- [A wide rule's waste was underbooked](batteries/wide-rule-waste-is-underbooked.md)

## Holds and stages

- [A stage across sites put its token twice](holds-and-stages/across-sites-stage-puts-twice.md)
- [An aggregate hides a safety rule's trouble](holds-and-stages/aggregate-hides-a-safety-rules-trouble.md)
- [A boot moved an output to a hold that it had just ended](holds-and-stages/boot-shows-a-masked-hold.md)
- [`rouse check` advised and accepted a reset that reads one detector of several](holds-and-stages/check-passes-a-reset-that-reads-one-detector.md)
- [A comfort rule cancelled a safety stage](holds-and-stages/comfort-supersedes-a-safety-stage.md)
- [Devices with crossed interlocks wait for each other after a plain pause](holds-and-stages/crossed-interlocks-refuse-safety.md)
- [A dead cell tells no safety rule's route](holds-and-stages/dead-cell-tells-no-safety-route.md)
- [A dropped part could show `applied` again](holds-and-stages/dropped-part-is-forgotten.md)
- [An emptied BACnet slot refuses a safety stop](holds-and-stages/emptied-slot-refuses-a-safety-stop.md)
- [A long hold outlasted its time after a power cut](holds-and-stages/end-of-a-hold-waits.md)
- [The end of a hold that was never read back started a stopped fan](holds-and-stages/end-of-an-unread-hold-starts-a-fan.md)
- [A brief hold that had ended was listed again](holds-and-stages/ended-brief-hold-is-listed-again.md)
- [A brief hold that a power cut had ended stayed listed](holds-and-stages/ended-brief-hold-stays-listed-and-blocks.md)
- [A hold that had ended came back](holds-and-stages/ended-hold-returns.md)
- [A queued event opened the gas after a safety rule took the one before it](holds-and-stages/event-behind-a-taken-one-undoes-safety.md)
- [The examples left plant unsafe when a device failed](holds-and-stages/examples-with-failed-plant.md)
- [A failover could end a long hold early](holds-and-stages/failover-ends-a-long-hold.md)
- [A failover lost the alarm `exempted`](holds-and-stages/failover-loses-exempted.md)
- [A fan started before its left-out smoke hold](holds-and-stages/fan-starts-before-its-left-out-smoke-hold.md)
- [A client at another site changed a setting with no reason](holds-and-stages/far-put-bypasses-a-settings-guard.md)
- [A `safety` put from another site waited at a full building](holds-and-stages/far-safety-put-waits-at-a-full-building.md)
- [A `safety` rule in another building saw fewer of an aggregate's values](holds-and-stages/far-safety-reader-gets-a-paced-aggregate.md)
- [A rule's out-of-range order to a setting at another site committed, and was ignored](holds-and-stages/far-setting-ignores-a-rule.md)
- [An order to another site's setpoint was dropped if its range narrowed meanwhile](holds-and-stages/far-setting-order-is-ignored.md)
- [A commit that left a `safety` put's value in place let an older request undo it](holds-and-stages/first-word-ends-a-safety-put.md)
- [Full slots shut `safety` out of a device](holds-and-stages/full-slots-shut-out-safety.md)
- [A held fan left the dampers open (fixed)](holds-and-stages/held-fan-open-dampers.md)
- [A fan that a hold had stopped still got its proof](holds-and-stages/held-fan-still-gets-its-proof.md)
- [A held stage went on in other bags](holds-and-stages/held-stage-goes-on-in-other-bags.md)
- [A held stage split when a device refused](holds-and-stages/held-stage-splits-when-a-device-refuses.md)
- [A hold was timed from its proposal](holds-and-stages/hold-counted-from-proposal.md)
- [The end of a hold starts a pump against a valve that has lost power](holds-and-stages/hold-end-starts-a-pump-against-its-valve.md)
- [A wrong clock ended every long hold](holds-and-stages/hold-ends-early.md)
- [A waiting hold outlived a left-out `safety` put](holds-and-stages/hold-outlives-a-left-out-safety-put.md)
- [`holds --release` stopped halfway](holds-and-stages/holds-release-stops-halfway.md)
- [interlock-broken-without-a-commit](holds-and-stages/interlock-broken-without-a-commit.md)
- [A sample that was kept through a power cut undid a safety put](holds-and-stages/kept-sample-undoes-a-safety-put.md)
- [An attempt blamed a latch that it did not name](holds-and-stages/late-attempt-blames-an-unnamed-latch.md)
- [A boot that was logged late took a live brief hold off the lists](holds-and-stages/late-boot-unlists-a-hold.md)
- [A brief hold that was delivered late left the lists while it drove its output](holds-and-stages/late-brief-hold-is-not-listed.md)
- [Readings that were dated late let an older match undo a `safety` put](holds-and-stages/late-dates-undo-a-safety-put.md)
- [A returned token opened the gas, if the reading beside it had come late](holds-and-stages/late-reading-and-returned-token.md)
- [A late welcome brought back a released hold](holds-and-stages/late-welcome-brings-back-a-released-hold.md)
- [A late welcome lengthened a timed hold](holds-and-stages/late-welcome-lengthens-a-timed-hold.md)
- [A later put hid under a hold that its own stage released](holds-and-stages/later-put-hides-under-its-released-hold.md)
- [A later stage waited for a spent device's lost acknowledgement](holds-and-stages/later-stage-waits-long.md)
- [`--leave-out` outlasted its order](holds-and-stages/leave-out-outlasts-its-order.md)
- [Left-out holds crowded out a `safety` rule](holds-and-stages/left-out-holds-crowd-out-a-safety-rule.md)
- [A left-out release went before an older put](holds-and-stages/left-out-release-goes-before-a-put.md)
- [Left-out stages returned out of order](holds-and-stages/left-out-stages-return-out-of-order.md)
- [A valve under local control passed an interlock](holds-and-stages/local-valve-passes-an-interlock.md)
- [A loop committed the first of two puts to a fan](holds-and-stages/loop-commits-a-replaced-line.md)
- [A loop moved its outputs after its sensor had failed](holds-and-stages/loop-moves-on-a-failed-sensor.md)
- [A loop opened a damper after a `safety` put had stopped its fan](holds-and-stages/loop-opens-damper-after-safety-put.md)
- [A loop opened a damper while its fan was stopped at the panel](holds-and-stages/loop-opens-damper-while-fan-is-overridden.md)
- [A loop opened a damper after a hold had stopped its fan](holds-and-stages/loop-opens-damper-with-fan-off.md)
- [A loop rested for nine minutes after its device was back](holds-and-stages/loop-rests-after-an-outage.md)
- [A loop ran on the last aggregate of a building that was down](holds-and-stages/loop-runs-on-a-lost-buildings-aggregate.md)
- [An equal put freed a stage that a hold was stopping](holds-and-stages/masked-put-frees-a-held-stage.md)
- [A momentary command was given again](holds-and-stages/momentary-command-is-given-again.md)
- [A wiped bolt never moved, and the next stage said locked](holds-and-stages/momentary-dropped.md)
- [A `momentary` command that a power cut took showed `applied`](holds-and-stages/momentary-lost-in-a-power-cut.md)
- [A new loop ran twice in a period](holds-and-stages/new-loop-runs-twice-in-a-period.md)
- [A `none` on a device stopped the leader while a `then` waited](holds-and-stages/none-while-a-then-is-owed.md)
- [A press from before a safety put opened the gas](holds-and-stages/old-event-undoes-a-safety-put.md)
- [An old hold's timer cancelled its renewal](holds-and-stages/old-hold-ends-the-new.md)
- [A part is `overdue` too soon if its commit waited for a majority](holds-and-stages/overdue-counts-from-the-proposal.md)
- [The end of a hold, and a later stage, waited long after an outage](holds-and-stages/owed-work-waits-after-an-outage.md)
- [A commit passed over another's hold behind its own timed one](holds-and-stages/own-timed-hold-hides-an-older-hold.md)
- [A plain put commits on a blank device with no lock](holds-and-stages/plain-put-commits-on-a-join.md)
- [A power cut just after acting restarted a long hold](holds-and-stages/power-cut-after-acting-restarts-a-long-hold.md)
- [A device's power cut hid its last commands](holds-and-stages/power-cut-hides-commands.md)
- [A start that waited for another building committed in a breach](holds-and-stages/promised-start-outruns-an-exempt-rule.md)
- [A proof outlived its own timed hold](holds-and-stages/proof-outlives-its-own-timed-hold.md)
- [A proof or a request waited among an overloaded leader's reports](holds-and-stages/proof-waits-among-reports.md)
- [The `lab-purge` example ignored a sensor that was out of service](holds-and-stages/purge-example-ignores-out-of-service.md)
- [A client's put left a pump running against a closed valve](holds-and-stages/put-under-exempt-hold-breaks-interlock.md)
- [A queued event undid a `safety` put that committed with the firing before it](holds-and-stages/queued-match-ties-with-a-safety-put.md)
- [A damper opened while its fan was held off](holds-and-stages/rd-passes-a-held-output.md)
- [A read passed a left-out hold](holds-and-stages/rd-passes-a-left-out-hold.md)
- [A device that joined again overran a long hold](holds-and-stages/rejoined-device-overruns-a-long-hold.md)
- [A release misses a hold that waits after `then`](holds-and-stages/release-misses-a-hold-after-then.md)
- [A release that ended nothing read like one that did (fixed)](holds-and-stages/release-says-applied-but-hold-stays.md)
- [A rename kept an exempt rule's last stage waiting for ever](holds-and-stages/rename-ends-an-exemption.md)
- [A shorter hold brought a breach of an interlock forward](holds-and-stages/replaced-hold-cuts-protection-short.md)
- [A restless MQTT device keeps a safety rule from firing](holds-and-stages/restless-equipment-blocks-a-safety-rule.md)
- [A repaired device comes back with an old hold](holds-and-stages/returned-device-keeps-an-old-hold.md)
- [A returned token let a superseded rule undo a safety put](holds-and-stages/returned-token-undoes-safety-put.md)
- [0.4 passed an interlock, and was written as 0](holds-and-stages/rounded-write-breaks-an-interlock.md)
- [A rule starves beside a stage that waits for a person](holds-and-stages/rule-starves-beside-a-waiting-stage.md)
- [A safety stop waited for a lesser commit's stage](holds-and-stages/safety-stop-waits-for-a-lesser-stage.md)
- [`safety` waited behind long transactions](holds-and-stages/safety-waits-behind-a-flood.md)
- [A second hold hid the order of a release](holds-and-stages/second-hold-hides-the-order-of-a-release.md)
- [A transaction read a setting's old value after its change had committed](holds-and-stages/setpoint-reads-stale-after-its-change.md)
- [A rule that kept setting itself off was never throttled if each turn took over a second](holds-and-stages/slow-loop-is-never-throttled.md)
- [A superseded line hid a late command](holds-and-stages/split-stage-is-apart-in-silence.md)
- [A stage went on after a commit had countered the one before it](holds-and-stages/stage-follows-a-first-word.md)
- [A later stage was superseded while it still kept its point](holds-and-stages/stage-is-superseded-too-soon.md)
- [A stage went on pausing after its device was back](holds-and-stages/stage-pauses-after-its-device-is-back.md)
- [A stage ran before the put at another site above it](holds-and-stages/stage-runs-before-its-far-put.md)
- [A staged `safety` put left a proof waiting](holds-and-stages/staged-safety-put-leaves-a-proof-waiting.md)
- [A stored request that waits for a token undoes a safety put](holds-and-stages/stored-request-undoes-a-safety-put.md)
- [The rest of a stage went ahead without its superseded command](holds-and-stages/superseded-command-leaves-its-stage.md)
- [A superseded firing was also recorded as missed](holds-and-stages/superseded-firing-is-also-missed.md)
- [A waiting command that gave way showed applied](holds-and-stages/superseded-shows-applied.md)
- [Superseded tuples seemed forgotten](holds-and-stages/superseded-tuples-seem-forgotten.md)
- [A commit promised a later stage that could not be applied](holds-and-stages/then-part-is-not-voted-on.md)
- [A setting's tidying undid a committed change](holds-and-stages/tidying-takes-a-newer-order.md)
- [A pump ran its time behind a closed valve](holds-and-stages/timed-holds-never-stand-together.md)
- [A damper that had never joined vetoed a rule that said `if able`](holds-and-stages/unjoined-damper-vetoes-if-able.md)
- [A waiting command undid a safety put](holds-and-stages/waiting-command-undoes-safety-put.md)
- [A waiting hold passed a newer latch](holds-and-stages/waiting-hold-passes-a-latch.md)
- [A request that waits for a blank device keeps it from joining](holds-and-stages/waiting-request-delays-a-join.md)
- [A rule that waited for a hold undid a safety command](holds-and-stages/waiting-rule-undoes-safety.md)
- [A waiting stage passed a left-out safety hold](holds-and-stages/waiting-stage-passes-a-left-out-safety-hold.md)
- [Waiting stages shut `safety` out of a device](holds-and-stages/waiting-stages-shut-out-safety.md)
- [A wiped device dipped to an older left-out hold](holds-and-stages/wiped-device-dips-to-an-older-left-out-hold.md)
- [A device that had lost its commands got a released hold back](holds-and-stages/wiped-device-gets-a-released-hold.md)

## Interfaces

- [`rouse alarms` exited with 2 after a change](interfaces/alarms-exits-2-after-acknowledging.md)
- [A write that the BACnet server had given up undid a later one](interfaces/bacnet-late-write-undoes-a-later-one.md)
- [NULL was acknowledged, and its slot stayed filled](interfaces/bacnet-null-is-acknowledged-and-slot-stays.md)
- [The BACnet server hid a limit alarm](interfaces/bacnet-server-hides-a-limit-alarm.md)
- [The BACnet server kept a lost cluster's site](interfaces/bacnet-server-keeps-old-site-after-a-restore.md)
- [A write at slot 8 overrode slot 3](interfaces/bacnet-server-lower-slot-beats-higher.md)
- [A write at slot 16 beat a hold in slot 11](interfaces/bacnet-server-lowest-slot-beats-a-hold.md)
- [The BACnet server did not start at a site whose line was down](interfaces/bacnet-server-never-starts-at-a-site-alone.md)
- [A BACnet subscriber keeps an old value](interfaces/bacnet-subscriber-keeps-an-old-value.md)
- [A BACnet write can commit after an edit has closed its point](interfaces/bacnet-write-crosses-an-edit.md)
- [A point took a write just after an edit had closed it](interfaces/bacnet-write-to-a-point-just-closed.md)
- [`rouse batteries` listed devices on the mains](interfaces/batteries-lists-mains.md)
- [After an edit, the MQTT bridge went back to a coordinator that hung](interfaces/bridge-waits-for-a-hung-coordinator-after-an-edit.md)
- [A stream that broke early gave old outcomes as new](interfaces/broken-first-stream-replays-old-outcomes.md)
- [A node with no connection left shut out `safety`](interfaces/connections-shut-out-safety.md)
- [A tap acknowledged an alarm that had just slid under it](interfaces/console-acknowledges-wrong-alarm.md)
- [console-acts-on-what-was-not-seen](interfaces/console-acts-on-what-was-not-seen.md)
- [The console calls a building beyond a cut line leaderless](interfaces/console-calls-a-far-building-leaderless.md)
- [The console said "Confirmed" while a part was pending](interfaces/console-confirms-too-soon.md)
- [Devices were listed as `ok` while Health counted them unreachable](interfaces/console-devices-ok-without-gateway.md)
- [A form of the console erased another person's change](interfaces/console-erases-anothers-change.md)
- [console-hides-an-overlap](interfaces/console-hides-an-overlap.md)
- [The console offers a release that the token lacks](interfaces/console-offers-a-release-it-lacks.md)
- [The console showed a part as the whole](interfaces/console-partial-as-whole.md)
- [The console released a newer hold than it showed](interfaces/console-releases-a-newer-hold.md)
- [The console's repeat of a shelving could undo a later unshelving](interfaces/console-repeats-a-shelving.md)
- [An open alarm read "Acknowledged" or "Gone"](interfaces/console-says-acknowledged.md)
- [The console took silence for emptiness, and cut the wrong end off its alarms](interfaces/console-says-no-cells.md)
- [The console showed a stopped coordinator's last answer as the present](interfaces/console-shows-old-as-current.md)
- [console-shows-unconfirmed-values](interfaces/console-shows-unconfirmed-values.md)
- [Watchers stayed with a coordinator that knew nothing](interfaces/cut-off-coordinator-blinds-watchers.md)
- [An `EventSource` would stop for good at a coordinator that was cut off](interfaces/event-source-gives-up.md)
- [A coordinator that had been frozen carried out old orders](interfaces/frozen-coordinator-replays-admin-orders.md)
- [A request that lay unread at a frozen coordinator undid a safety put](interfaces/frozen-node-renews-a-request.md)
- [`holds --release` reported a release that was left out as done](interfaces/holds-release-succeeds-and-the-hold-stays.md)
- [`rouse holds --release` took no reason](interfaces/holds-release-takes-no-why.md)
- [A key in the query was changed in silence](interfaces/key-in-query-is-garbled.md)
- [A key was refused under the next token](interfaces/key-is-refused-under-the-next-token.md)
- [A look-up hides a site that is cut off](interfaces/key-lookup-hides-a-cut-off-site.md)
- [A key sent again at `safety` answered with its first try's hold](interfaces/key-repeated-at-safety.md)
- [Streams that nobody read filled the heap](interfaces/large-answers-fill-the-heap.md)
- [A later hold beats a BACnet write to a higher slot](interfaces/later-hold-beats-a-bacnet-write.md)
- [One long name held a node's API for 90 s](interfaces/long-name-of-marks-freezes-api.md)
- [Misleading messages, and lesser mismatches with other systems (mended)](interfaces/misleading-messages-and-lesser-mismatches.md)
- [Under a locale that the machine lacked, two keys became one](interfaces/missing-locale-merges-keys.md)
- [One dead link halved the list of alarms on MQTT](interfaces/mqtt-alarm-list-halved-after-dead-link.md)
- [A bridge's backlog hides an excursion](interfaces/mqtt-backlog-hides-an-excursion.md)
- [A late backlog passes for fresh](interfaces/mqtt-backlog-passes-for-fresh.md)
- [A bridge that started at a site alone published no readings](interfaces/mqtt-bridge-has-no-readings-at-a-site-alone.md)
- [A broker that refused for 4 s was left with no alarms, and no word of a lost outcome](interfaces/mqtt-brief-refusal-empties-the-alarm-list.md)
- [A device that left while the bridge was stopped stayed on the broker](interfaces/mqtt-device-removed-while-bridge-is-down-stays-ok.md)
- [MQTT's list dropped the alarms of a building that had no leader](interfaces/mqtt-drops-open-alarms-without-a-leader.md)
- [An echo can pass for a report](interfaces/mqtt-echo-passes-for-a-report.md)
- [An expired event stayed in MQTT's reading](interfaces/mqtt-expired-event-stays.md)
- [MQTT called a healthy device `unreachable` for good](interfaces/mqtt-health-stays-unreachable.md)
- [A leak in the first message after a rejoin is dropped](interfaces/mqtt-leak-after-a-rejoin-is-dropped.md)
- [The bridge lost outcomes and did not say so](interfaces/mqtt-loses-outcomes-in-silence.md)
- [The bridge was online while no building had a leader](interfaces/mqtt-online-while-building-is-leaderless.md)
- [An order ran 42 s after it was published](interfaces/mqtt-order-runs-long-after-bridge-went-away.md)
- [Outcomes were published on a device's topic](interfaces/mqtt-outcomes-on-a-device-topic.md)
- [A paused building's readings stayed ok on the broker](interfaces/mqtt-paused-building-stays-ok.md)
- [An MQTT reading outlasts a newer message](interfaces/mqtt-reading-outlasts-a-newer-message.md)
- [One outcome that was too large for the broker stopped all the rest](interfaces/mqtt-refused-outcome-stops-all-outcomes.md)
- [A valve that joined again was never believed](interfaces/mqtt-rejoined-valve-is-never-believed.md)
- [A removed device stayed on MQTT as `ok`](interfaces/mqtt-removed-device-stays-ok.md)
- [A request that waited in a connector undid a safety put](interfaces/mqtt-request-undoes-a-safety-put.md)
- [The MQTT bridge left devices `ok` while every coordinator was down](interfaces/mqtt-stays-ok-without-coordinators.md)
- [The new console could not act at a coordinator of 0.4.0](interfaces/new-console-cannot-act-at-0-4-0.md)
- [An old `auth_time` passes for a fresh sign-in](interfaces/old-sign-in-passes-for-fresh.md)
- [The API's description lacked the lock state `left-out`](interfaces/openapi-lacks-the-lock-state-left-out.md)
- [Parts of a URL were accepted and dropped (fixed)](interfaces/part-of-a-url-is-dropped.md)
- [Commands took effect and exited with 2](interfaces/retried-admin-command-reported-failed.md)
- [Right-to-left text reordered tuples in the console](interfaces/right-to-left-text-reorders-tuples.md)
- [A role on part of a building was told that there are no cells](interfaces/scoped-user-is-told-no-cells.md)
- [`rouse set` rounded a setpoint](interfaces/set-rounds-a-setpoint.md)
- [Shelved alarms were hidden from a search, and unmarked in the status](interfaces/shelved-alarms-are-miscounted.md)
- [Six small false answers](interfaces/small-false-answers.md)
- [Small faults of the connectors](interfaces/small-faults-of-the-connectors.md)
- [A form in the console acted on a state that it had not shown](interfaces/stale-forms-in-the-console.md)
- [The stream lost outcomes after restarts in turn](interfaces/stream-after-snapshot.md)
- [A stream that broke before its first `position` hid its gap](interfaces/stream-broken-before-any-position-hides-its-gap.md)
- [A stream that was cut in an id replayed outcomes](interfaces/stream-cut-in-an-id-replays-outcomes.md)
- [A resumed stream left out a building that had been renamed](interfaces/stream-drops-renamed-building.md)
- [The stream repeated outcomes](interfaces/stream-repeats-after-stale-node.md)
- [The stream of outcomes stalled behind nginx (fixed)](interfaces/stream-stalls-behind-nginx.md)
- [`--wait` called a commit safe to send again](interfaces/wait-reports-commit-as-unknown.md)
- [A ward's operator could not acknowledge the ward's alarm in the console](interfaces/ward-cannot-acknowledge-in-the-console.md)
- [A stream took 10 s to leave a frozen coordinator](interfaces/watch-leaves-a-frozen-node-late.md)
- [The webhook missed an alarm while a post hung](interfaces/webhook-blind-while-a-post-hangs.md)
- [`cluster-down` came 3 s later for each silent coordinator](interfaces/webhook-cluster-down-comes-late.md)
- [A webhook left its site when the line was down](interfaces/webhook-leaves-its-site-when-the-line-is-down.md)
- [The webhook last heard "cleared" of an open alarm](interfaces/webhook-left-believing-alarm-cleared.md)
- [A second raising of an alarm was not passed on](interfaces/webhook-skips-second-raising.md)
- [An alarm whose post had failed waited for as long as others kept coming](interfaces/webhook-starves-an-alarm-that-failed-once.md)
- [A backlog that was too large for the receiver stopped the webhook for good](interfaces/webhook-wedged-by-one-large-post.md)
- [why-shows-an-old-reading](interfaces/why-shows-an-old-reading.md)
- [`why` showed the base value under a hold (fixed)](interfaces/why-shows-base-under-hold.md)
- [A bridge's cache passed for a report](interfaces/zigbee-cached-field-passes-for-a-report.md)
- [The echo of a command to a Zigbee group passes for a report](interfaces/zigbee-group-echo-passes-for-a-report.md)

## Matches and time

- [A transaction across sites passed queued puts](matches-and-time/across-sites-put-passes-queued-puts.md)
- [Readings inside a band pushed a match out of a rule's memory](matches-and-time/band-on-a-busy-sensor-forgets-a-match.md)
- [A broken probe hides an override](matches-and-time/broken-probe-hides-an-override.md)
- [An overloaded leader named a healthy sensor as unheard](matches-and-time/busy-leader-blames-a-quiet-sensor.md)
- [A chained firing committed ahead of its match](matches-and-time/chained-firing-commits-in-next-match.md)
- [A client trusts a revoked coordinator though it could reach another](matches-and-time/client-asks-too-few-witnesses.md)
- [A failover made a gas alarm pass for a repeated minute](matches-and-time/clock-rule-forgotten-at-failover.md)
- [A small setback brought the night back for the day](matches-and-time/clock-set-back-night-all-day.md)
- [A code that an `if` tests hid under another's alarm](matches-and-time/code-tested-by-if-hides-under-another.md)
- [A commit over two buildings hid the end that came before it](matches-and-time/commit-over-two-buildings-hides-a-new-match.md)
- [A zone's number that is compared by size hides under another's alarm](matches-and-time/compared-number-hides-under-another.md)
- [A start rule that counted passed its stop](matches-and-time/counting-start-rule-passes-its-stop.md)
- [A cut-off leader gives stale records as whole](matches-and-time/cut-off-leader-gives-stale-records-as-whole.md)
- [A node that had just been cut off denied a new token](matches-and-time/cut-off-node-denies-a-new-token.md)
- [A daily rule fired twice when a fast clock was put right](matches-and-time/daily-rule-fires-twice-after-a-fast-clock.md)
- [A daily rule fired twice in autumn and not in spring](matches-and-time/daily-rule-twice-or-never.md)
- [A dead alternative hid a match that a pause had kept from firing](matches-and-time/dead-alternative-hides-a-paused-match.md)
- [One dead button filled the others](matches-and-time/dead-button-fills-the-other-buttons.md)
- [A dead damper stalled its whole cell](matches-and-time/dead-damper-stalls-its-cell.md)
- [A detector that died showing smoke hides the next fire](matches-and-time/dead-detector-hides-the-next-fire.md)
- [A discard had no record](matches-and-time/discard-is-unrecorded.md)
- [Discarded events filled a device that buildings share](matches-and-time/discarded-events-fill-a-shared-device.md)
- [A backlog from before a gateway's start is dated late](matches-and-time/early-backlog-is-dated-late.md)
- [An early event passed a hold in another building](matches-and-time/early-event-passes-a-far-hold.md)
- [A gateway's question stopped a coordinator that was starting](matches-and-time/early-gateway-stops-a-starting-node.md)
- [A reset from during smoke passed after a short stall](matches-and-time/early-reset-passes-after-a-short-stall.md)
- [An edit's record blamed a healthy sensor](matches-and-time/edit-blames-a-healthy-alternative.md)
- [An edit hides a timed match whose readings come late](matches-and-time/edit-hides-a-late-timed-match.md)
- [An edit lines up the late readings of two sensors](matches-and-time/edit-lines-up-two-late-sensors.md)
- [An edit made a match of late readings](matches-and-time/edit-makes-a-match-of-late-readings.md)
- [An edit shuffled one sensor's late readings, and made a false miss](matches-and-time/edit-shuffles-late-readings.md)
- [A rule on an event and a second line missed a match in silence](matches-and-time/event-with-a-second-line-is-missed-in-silence.md)
- [Rules with two homes served one device's events out of order](matches-and-time/events-of-two-homes-are-not-ordered.md)
- [An expired badge opened its door after a power cut](matches-and-time/expired-badge-opens-door-after-power-cut.md)
- [An expired badge opened a latch](matches-and-time/expired-event-acts.md)
- [An event expired with no attempt on record](matches-and-time/expired-event-is-not-recorded.md)
- [A commit took an expired event](matches-and-time/expired-event-is-taken.md)
- [A failover and a wipe hid a miss](matches-and-time/failover-and-wipe-hide-a-miss.md)
- [A match committed twice, unmarked, when a new leader heard a late word](matches-and-time/failover-before-a-late-word-repeats-a-match.md)
- [A failover between a doubt and its commit lost the mark](matches-and-time/failover-forgets-a-doubt.md)
- [A new leader forgets that a match began before an edit](matches-and-time/failover-forgets-a-match-from-before-an-edit.md)
- [A match that had committed was also recorded as missed](matches-and-time/false-miss-after-failover.md)
- [Another building's event expired with no record](matches-and-time/far-event-expires-unrecorded.md)
- [Rules went on committing with an aggregate that a far reader had frozen](matches-and-time/far-reader-freezes-an-aggregate.md)
- [A rule in another building sees a reading beside an old aggregate](matches-and-time/far-rule-sees-an-old-aggregate.md)
- [Large commits in one building shut out work from the others](matches-and-time/far-work-starves-behind-large-commits.md)
- [A gateway's fast clock stalled the rules of other cells](matches-and-time/fast-gateway-clock-stalls-other-cells.md)
- [A faulty detector hid the next fire](matches-and-time/faulty-detector-hides-the-next-fire.md)
- [With one coordinator down, a filling disk cost the majority](matches-and-time/filling-disk-stops-the-last-majority.md)
- [A match that had fired was recorded as missed some time later](matches-and-time/fired-match-is-missed-later.md)
- [A device's first join can raise a false "may have missed"](matches-and-time/first-join-raises-a-false-doubt.md)
- [A flood of alarms hides a fire from its route](matches-and-time/flood-hides-a-fire-from-its-route.md)
- [Another writer's value is erased with a hold](matches-and-time/foreign-write-before-read-back-is-erased.md)
- [A forgotten doubt passed for a sure repeat](matches-and-time/forgotten-doubt-passes-for-a-repeat.md)
- [A fraction is written as a state](matches-and-time/fraction-is-written-as-a-state.md)
- [A match among readings that found no room left no trace](matches-and-time/full-backlog-hides-a-match.md)
- [A full disk deleted records before their time](matches-and-time/full-disk-deletes-records.md)
- [A building passed for full as long as its line was cut](matches-and-time/full-outlasts-a-cut.md)
- [A gateway kept a directory that its cluster had lost](matches-and-time/gateway-clings-to-a-lost-directory.md)
- [After an uptime had run over, a gateway's restart started a fan](matches-and-time/gateway-restart-after-a-wrap-starts-a-fan.md)
- [A restarted gateway never served its cell again](matches-and-time/gateway-stays-with-an-ignorant-coordinator.md)
- [A hand-back outlasts a silence, and undoes a later change at the panel](matches-and-time/hand-back-outlasts-a-silence.md)
- [A match that passed on before it fired is also missed](matches-and-time/handover-before-a-firing-is-also-missed.md)
- [A hand-over discarded good presses](matches-and-time/handover-discards-good-presses.md)
- [A request that waited for a handover undid a `safety` put](matches-and-time/handover-makes-a-request-newer.md)
- [A rule kept ending with `budget` long after the last fault](matches-and-time/held-back.md)
- [A hung disk leaves a restarted controller's slots empty](matches-and-time/hung-disk-leaves-slots-empty.md)
- [`valid-at-decision` failed a `none` that was right](matches-and-time/kept-event-fails-a-right-none.md)
- [A large site kills the coordinator](matches-and-time/large-site-kills-the-coordinator.md)
- [A match from before an edit had no record if it outlasted its late reading](matches-and-time/lasting-match-forgets-its-edit.md)
- [An end from before a firing made its match fire twice](matches-and-time/late-clear-fires-a-match-twice.md)
- [A commit that is heard late splits a match on one bag](matches-and-time/late-commit-splits-a-match.md)
- [A late end split a match ahead of the rest of its backlog](matches-and-time/late-end-splits-a-match-ahead-of-its-backlog.md)
- [Equipment that first joins after a restore refuses a safety stop](matches-and-time/late-first-join-is-an-override.md)
- [A late first reading made a false miss](matches-and-time/late-first-reading-makes-a-false-miss.md)
- [A flicker that is heard late loses a `when for` match](matches-and-time/late-flicker-loses-a-when-for-match.md)
- [One match fires twice when it passes to a detector that is heard late](matches-and-time/late-handover-splits-a-match.md)
- [An alternative that joined late after a pause made an unmarked repeat](matches-and-time/late-join-hides-a-carrier.md)
- [A late key let a press from during smoke through](matches-and-time/late-reading-admits-an-early-press.md)
- [A late beginning swallowed the next match](matches-and-time/late-true-swallows-the-next-match.md)
- [A device with a lost cluster's later epoch stayed deaf for good](matches-and-time/later-epoch-locks-a-device-out.md)
- [Lent tokens kept a `when for` waiting, with no record of why](matches-and-time/lent-token-keeps-a-rule-waiting.md)
- [Tokens that were lent in turn kept a `when for` from firing](matches-and-time/lent-token-restarts-a-timer.md)
- [A long cut in the middle of a move stopped a rule, and then repeated it](matches-and-time/long-cut-repeats-a-moved-rule.md)
- [A long list discarded good badges](matches-and-time/long-list-discards-good-badges.md)
- [A rule that joins a sensor with a long queue drained it slowly](matches-and-time/long-queue-drains-slowly.md)
- [Two ways in which a loop's integral grew too much](matches-and-time/loops-count-and-keep-too-much.md)
- [A lost cluster waits for a coordinator that was removed](matches-and-time/lost-cluster-waits-for-a-removed-coordinator.md)
- [Many matches behind a late reading share one record](matches-and-time/many-late-matches-share-a-record.md)
- [A line that many tuples fit goes by the order of arrival](matches-and-time/many-tuples-go-by-arrival.md)
- [A match behind a reading without a date had no record](matches-and-time/match-behind-an-undated-reading.md)
- [One match committed twice after a failover](matches-and-time/match-commits-twice-after-failover.md)
- [A match that passes between two buildings' bags fires twice](matches-and-time/match-handed-between-buildings-fires-twice.md)
- [A commit was marked as a possible repeat though its sensors had answered](matches-and-time/needless-doubt.md)
- [New equipment joined as overridden](matches-and-time/new-equipment-joins-as-overridden.md)
- [A match that began just after its sensor's restart was superseded by an older `safety` put](matches-and-time/new-match-after-a-restart-is-superseded.md)
- [A new request beside a reading counts as a returned token](matches-and-time/new-request-is-superseded.md)
- [A tuple inherited another's `when for` timer](matches-and-time/next-tuple-inherits-a-when-for-timer.md)
- [A room that is known by a number hides under another's alarm](matches-and-time/numbered-room-hides-under-another.md)
- [Used credentials passed for new once the data folders were emptied](matches-and-time/old-credentials-pass-for-new.md)
- [An older exception outranked a newer one in the files](matches-and-time/older-schedule-exception-wins.md)
- [A match that lost its token unseen could still undo a safety put](matches-and-time/older-work-passes-for-new.md)
- [One late press was recorded as missed twice](matches-and-time/one-late-event-is-missed-twice.md)
- [One late match was recorded as missed twice](matches-and-time/one-late-match-is-missed-twice.md)
- [One line's reading met another line that had found nothing](matches-and-time/one-line-stands-in-for-another.md)
- [A sensor that was out of service hid the next leak](matches-and-time/out-of-service-sensor-hides-the-next-leak.md)
- [Taking a detector out of service met a `none`](matches-and-time/out-of-service-sensor-satisfies-a-none.md)
- [An outage shortened a `when for` on an aggregate](matches-and-time/outage-shortens-an-aggregates-when-for.md)
- [After an outage, an older safety put in another building ends a waiting match](matches-and-time/outage-supersedes-a-newer-match.md)
- [A sensor's overflow in a pause made a false miss](matches-and-time/overflow-in-a-pause-makes-a-miss.md)
- [Two hangs of a disk that overlap mislead the judge of plant rooms](matches-and-time/overlapping-hangs-mislead-the-judge.md)
- [An overtaken start ran after its stop](matches-and-time/overtaken-start-runs-after-its-stop.md)
- [A change at the panel after an unread restart was written over (mended)](matches-and-time/panel-change-after-a-restart-is-overwritten.md)
- [A match that an unheard alternative carried into a pause fires again](matches-and-time/pause-forgets-a-blind-alternative.md)
- [A pause swallowed safety matches](matches-and-time/pause-loses-safety-matches.md)
- [A paused building fed its readings without their dates](matches-and-time/paused-building-feeds-undated-readings.md)
- [An event was superseded for waiting behind an older one](matches-and-time/queued-event-is-superseded.md)
- [The transport's queues together could exceed the heap](matches-and-time/queues-add-up-beyond-the-heap.md)
- [Some rare histories of a room got a wrong record](matches-and-time/rare-histories-get-a-wrong-record.md)
- [A rebooting detector hid smoke](matches-and-time/rebooting-detector-hides-smoke.md)
- [A device that joined again dropped its events](matches-and-time/rejoin-drops-events.md)
- [A ward's release of several holds ended none](matches-and-time/release-by-alias-ends-nothing.md)
- [A repeat that took two frames kept its locks for over 30 s](matches-and-time/repeat-in-two-frames-keeps-a-lock.md)
- [A repeated rollback brought the bad edit back](matches-and-time/repeated-rollback-brings-the-edit-back.md)
- [A repeated `token create` brought back a revoked token](matches-and-time/repeated-token-create-undoes-a-revoke.md)
- [Large answers to small transactions filled the heap](matches-and-time/repeats-of-a-large-answer-fill-the-heap.md)
- [A request that was held up on its way undid a safety put](matches-and-time/resent-request-passes-for-new.md)
- [A reset left a schedule's exceptions](matches-and-time/reset-keeps-exceptions.md)
- [The restart of one alternative raised a doubt](matches-and-time/restart-of-one-alternative-raises-a-doubt.md)
- [A pump that had restarted was started against its closed valve](matches-and-time/restarted-pump-runs-against-its-valve.md)
- [A restless sensor loses readings](matches-and-time/restless-sensor-loses-readings.md)
- [A resume served a start after its stop](matches-and-time/resume-serves-a-start-after-its-stop.md)
- [A return to service fired a rule with `none` again](matches-and-time/return-to-service-refires-a-none-rule.md)
- [Rules that take two events each waited for each other for ever](matches-and-time/rivals-wait-in-a-circle.md)
- [A match that a silence hid was missed with no record or alarm](matches-and-time/rooms-silent-miss.md)
- [Six seeds had a wrong record, or seemed to](matches-and-time/rooms-wrong-record.md)
- [A rule kept an aggregate's value that never came](matches-and-time/rule-keeps-a-value-that-never-came.md)
- [A rule saw a new reading beside an aggregate of the old one](matches-and-time/rule-sees-a-reading-before-its-aggregate.md)
- [A schedule's span in an outage left no record](matches-and-time/schedule-span-in-an-outage-is-dropped-silently.md)
- [A second line on a sensor hid a break that was heard late](matches-and-time/second-line-hides-a-late-break.md)
- [A second match on a paused building's sensor never fired in another building](matches-and-time/second-match-in-a-far-pause-never-fires.md)
- [A match that ended and began again in a pause never fired](matches-and-time/second-match-in-a-pause-never-fires.md)
- [A second stop passed the start between the two](matches-and-time/second-stop-passes-a-start.md)
- [A late press that was served was also recorded as missed](matches-and-time/served-press-is-also-missed.md)
- [`rouse set` could not safely be run again](matches-and-time/set-prints-no-key.md)
- [A shared counter kept a `when for` rule from ever firing](matches-and-time/shared-counter-starves-a-when-for.md)
- [A detector whose end was heard late hid the next fire](matches-and-time/short-outage-hides-the-next-fire.md)
- [A short `when for` match was recorded as missed](matches-and-time/short-when-for-match-raises-a-false-missed.md)
- [A sign-out reported success while its session worked at a site](matches-and-time/sign-out-hides-a-cut-off-site.md)
- [A skipped hour lost a `when for`](matches-and-time/skipped-hour-loses-a-when-for.md)
- [A large unit number let a replaced unit come back](matches-and-time/skipped-unit-number-revives-an-old-unit.md)
- [Records queued without bound for a slow disk](matches-and-time/slow-disk-queues-records.md)
- [Two rules that keep setting each other off slowly are never throttled](matches-and-time/slow-fight-is-never-throttled.md)
- [Late dates and brief terms gave wrong records of misses](matches-and-time/slow-first-batches-hide-a-match.md)
- [A coordinator stopped for a slow disk that was sound](matches-and-time/sound-disk-passes-for-slow.md)
- [An older start undid a later stop](matches-and-time/stop-is-overtaken-by-an-older-start.md)
- [Stopping a pump that waited for its interlock started plant](matches-and-time/stop-of-a-waiting-pump-starts-plant.md)
- [A stop waited for a start whose lamp was dead](matches-and-time/stop-waits-for-a-start.md)
- [A stop waited for a dead sleeper that only another button's rule needed](matches-and-time/stop-waits-for-another-buttons-dead-sleeper.md)
- [A stuck detector hid one that returned to service in alarm](matches-and-time/stuck-sensor-hides-one-that-returns.md)
- [A superseded event let a rule take another from before a `safety` put](matches-and-time/superseded-event-frees-an-older-one.md)
- [Superseded events that never expire fill their device](matches-and-time/superseded-events-fill-their-device.md)
- [A rule's first firing is marked as a possible repeat](matches-and-time/superseded-match-passes-for-a-firing.md)
- [A third alternative made a timer run out early](matches-and-time/third-alternative-shortens-a-timer.md)
- [A timed match around a pause can end with no record](matches-and-time/timed-match-around-a-pause-has-no-record.md)
- [Timers counted time that nobody saw](matches-and-time/timer-counts-blind-time.md)
- [A timer started again at a break that never was](matches-and-time/timer-restarts-at-a-break-that-never-was.md)
- [A `when for` timer ran out early](matches-and-time/timer-runs-out-early.md)
- [A timer as long as its window passed the check](matches-and-time/timer-that-cannot-fit.md)
- [A rule with two lines on one sensor did not fire for its next match](matches-and-time/two-lines-on-a-sensor-swallow-a-match.md)
- [A match of several sensors had no record if their late readings reached two leaders](matches-and-time/two-sensor-match-lost-at-failover.md)
- [Late readings of two sensors lost a match, or made one up](matches-and-time/two-sensor-match-lost.md)
- [A `let` whose value had not changed fired its rule again](matches-and-time/unchanged-let-fires-a-rule-again.md)
- [An unheard cell hides the alarms of its live devices](matches-and-time/unheard-cell-hides-live-devices.md)
- [One unknown host name stopped every node from starting](matches-and-time/unknown-host-stops-every-start.md)
- [After an outage, an unknown badge kept a known one out](matches-and-time/unmatched-event-ages-a-new-one.md)
- [A rule that is slowed for a battery waits with nothing on record](matches-and-time/untraced-silent-miss.md)
- [A rule with alternatives committed twice with one value](matches-and-time/value-of-alternatives-fires-twice.md)
- [A vote on a skipped reading counted for an older one](matches-and-time/vote-on-a-skipped-reading.md)
- [The wait after a late end lost a brief fire](matches-and-time/wait-after-a-late-end-loses-a-brief-fire.md)
- [An event that waited in its bag hid another's missed match](matches-and-time/waiting-event-hides-a-missed-one.md)
- [A transaction that waited its turn probed a device without pause](matches-and-time/waiting-request-probes-without-pause.md)
- [`rouse watch --count` exited with 0 after a gap](matches-and-time/watch-exits-0-after-a-gap.md)
- [A `when for` whose timer ran across a blackout was missed in silence](matches-and-time/when-for-across-a-blackout-is-missed-in-silence.md)
- [A `when for` counted time in which its sensor recorded nothing](matches-and-time/when-for-counts-unrecorded-time.md)
- [A timer ran through a break that was heard late](matches-and-time/when-for-fires-early-after-a-short-outage.md)
- [A timer counted another building's power cut](matches-and-time/when-for-misses-a-power-cut.md)
- [A `when for` that passed from one detector to the next was missed in silence](matches-and-time/when-for-over-two-detectors-is-missed-in-silence.md)
- [A `when for` with a second line missed a match in silence](matches-and-time/when-for-with-a-second-line-is-missed-in-silence.md)
- [A timed match was missed in silence while a wiped sensor waited to join](matches-and-time/wiped-sensor-hides-a-timed-match.md)
- [A wiped sensor's first reading passes for a new match](matches-and-time/wiped-sensor-renews-a-match.md)
- [A restart with a wrong date ended a disable](matches-and-time/wrong-date-ends-a-disable.md)

## Radio

- [A slow or lossy link to the radio broke the time limits](radio/bad-link-to-the-radio.md)
- [A busy channel shut a healthy device out](radio/busy-channel-shuts-device-out.md)
- [A device was called for ever and never asked](radio/calls-without-a-prepare.md)
- [A gateway that had returned never got its cell back](radio/cell-stays-on-its-backup.md)
- [An emulated chip fell silent for good](radio/chips-frame-is-lost-in-the-air.md)
- [A rule on 120 actuators woke one of them 21 times](radio/crowded-cell-wakes-a-device-too-often.md)
- [Rounds in a deep cell slowed each other](radio/deep-rounds-collide.md)
- [A rule on long sleepers never committed](radio/deep-sleepers-are-never-served.md)
- [A delayed frame opened a door for an expired badge](radio/delayed-frame-serves-an-expired-event.md)
- [A device was not reached after its gateway's jam ](radio/device-is-not-reached-after-a-jam.md)
- [A far sensor's report took 13.7 s with no fault](radio/insistent-reports-go-singly.md)
- [A jammed cell six hops deep missed firings with no fault](radio/jammed-far-cell-misses-firings.md)
- [A late frame let a pump start against a closed valve](radio/late-answer-starts-a-pump-against-its-valve.md)
- [A late frame of an earlier life hid a wiped device](radio/late-frame-hides-a-wiped-device.md)
- [A vote that came late put off the poll for a lost acknowledgement](radio/late-vote-puts-off-a-poll.md)
- [A device with unfinished business fell silent](radio/locked-device-never-asks.md)
- [A gateway's old silence left a healthy device out](radio/old-silence-leaves-a-device-out.md)
- [A press during a slow join was lost with no alarm](radio/press-during-a-rejoin-is-lost-in-silence.md)
- [A device with many tuples was listed with old ones](radio/readings-lose-points-past-32-tuples.md)
- [A device that was told to join again never ended its timed hold](radio/rejoining-device-never-ends-its-timed-hold.md)
- [A device that came back from a jam was sought in its windows, and not called](radio/return-is-noticed-late.md)
- [A `safety` call waited for seconds while badges swamped its cell](radio/safety-call-waits-in-a-swamped-cell.md)
- [A sensor was blamed for a slow gateway](radio/sensor-blamed-for-a-slow-gateway.md)
- [A device with no wake-up receiver and a very short period was never reached](radio/short-wake-period-never-met.md)
- [Reports stayed spaced for 20 s after a blackout](radio/spacing-outlasts-a-blackout.md)
- [A torn record moved an output twice](radio/torn-record-moves-an-output-twice.md)
- [A wiped button lost its logged events in silence](radio/wipe-drops-logged-events.md)

## Replication and overload

- [A joining device's part showed applied before it had acted](replication-and-overload/applied-before-snapshot.md)
- [An overloaded leader discarded a good press](replication-and-overload/busy-leader-discards-a-good-press.md)
- [An overloaded leader ran a start after its stop](replication-and-overload/busy-leader-runs-a-start-after-its-stop.md)
- [A cell stayed with a gateway that could not hear its devices](replication-and-overload/cell-stays-with-a-deaf-gateway.md)
- [The plant's check took a breaker's wait for a new failure](replication-and-overload/check-blames-a-breakers-wait.md)
- [A coordinator never started again after a building of one replica had moved to it](replication-and-overload/coordinator-never-starts-after-a-move.md)
- [A leader of the catalog that had been cut off denied new tokens](replication-and-overload/cut-off-catalog-leader-denies-a-token.md)
- [Differing cluster files founded a second cluster](replication-and-overload/differing-files-found-a-second-cluster.md)
- [Far coordinators held locks past 30 s](replication-and-overload/far-coordinators-hold-locks.md)
- [Rules that share only a store bag in another building superseded each other's events](replication-and-overload/far-store-bag-makes-rivals.md)
- [A busy building's late answers passed for silence](replication-and-overload/far-work-is-unanswered.md)
- [Fewer replicas kept a dead node](replication-and-overload/fewer-replicas-keep-the-dead.md)
- [Following a large bag ran coordinators out of memory](replication-and-overload/following-a-large-bag-kills-coordinators.md)
- [A new building waited for a founder that died as it was placed](replication-and-overload/founder-dies-before-its-shard-begins.md)
- [A full disk was taken for a damaged one](replication-and-overload/full-disk-advice.md)
- [A neighbour took `safety`'s quarter of the heap](replication-and-overload/full-neighbour-takes-safetys-quarter.md)
- [A coordinator with a hung disk counted as a spare](replication-and-overload/hung-disk-counts-as-spare.md)
- [A node with a hung disk hid a new building](replication-and-overload/hung-disk-node-hides-a-new-building.md)
- [A late message made a node deaf to a peer](replication-and-overload/late-message-deafens-node.md)
- [A late message made its sender seem far, and a lock never ended](replication-and-overload/late-message-lengthens-the-round-trip.md)
- [A grown cluster was founded anew, empty](replication-and-overload/lone-founder-wiped.md)
- [A site's only coordinator ran a building that had moved away](replication-and-overload/lone-site-trusts-an-old-disk.md)
- [Many waiting stages stalled a leader](replication-and-overload/many-waiting-stages-stall-a-leader.md)
- [A new building was placed on two dead coordinators](replication-and-overload/new-building-founded-on-two-dead-nodes.md)
- [A new building waited for a founder whose disk hung](replication-and-overload/new-shard-waits-for-a-hung-founder.md)
- [Four new coordinators founded a cluster while the lone one that they were to join was stopped](replication-and-overload/newcomers-found-over-a-lone-node.md)
- [A missing newest log file went unnoticed](replication-and-overload/newest-log-file-missing.md)
- [A new leader started a pump after an exempt command that it had not heard of](replication-and-overload/next-leader-forgets-an-exempt-command.md)
- [Four of five could not found a cluster without coordinator-1](replication-and-overload/no-founding-without-coordinator-1.md)
- [Two coordinators that were removed together never learnt it](replication-and-overload/nodes-removed-together-are-never-told.md)
- [An old disk at a site led alone, and overwrote the others](replication-and-overload/old-disk-at-a-site-undoes-commits.md)
- [An old disk split a grown cluster, and a wiped node never rejoined](replication-and-overload/old-disk-serves-alone.md)
- [A pause after old disks repeated a stage](replication-and-overload/old-disks-repeat-a-stage.md)
- [One cell's safety rounds filled the leader's window](replication-and-overload/one-cell-fills-the-window.md)
- [One error stopped every leader in turn](replication-and-overload/one-error-stops-every-leader.md)
- [One room holds a majority](replication-and-overload/one-room-holds-a-majority.md)
- [An overloaded leader did less (partly open)](replication-and-overload/overloaded-leader-does-less.md)
- [The p99 stayed high after a restart](replication-and-overload/p99-stays-high-after-a-restart.md)
- [A coordinator that was paused for 11 minutes committed commands a second time](replication-and-overload/paused-coordinator-commits-a-command-twice.md)
- [Four of five waited for the fifth, whose log had once been empty](replication-and-overload/recovery-waits-for-a-once-empty-member.md)
- [A removed coordinator went on listing itself](replication-and-overload/removed-node-is-never-told.md)
- [`member add` and `apply` moved replicas to a dead coordinator](replication-and-overload/replicas-move-to-a-dead-node.md)
- [A restart during a removal lost the audit](replication-and-overload/restart-in-a-member-remove-loses-the-audit.md)
- [With two coordinators and one replica, a restarted building waits for the other coordinator](replication-and-overload/restart-waits-for-the-other-of-two.md)
- [A coordinator that had been away answered from its old directory](replication-and-overload/returning-coordinator-answers-from-old-directory.md)
- [service-stops-on-bad-days](replication-and-overload/service-stops-on-bad-days.md)
- [A building added while a node was dead never started](replication-and-overload/shard-never-founded.md)
- [A slow disk counted as a spare](replication-and-overload/slow-disk-counts-as-a-spare.md)
- [A slow leader kept its building](replication-and-overload/slow-leader-stays.md)
- [Rules stayed out after a slow log](replication-and-overload/slow-log-locks-rules-out.md)
- [A device at the slow pace voted just after the deadline](replication-and-overload/slow-pace-misses-the-deadline.md)
- [A coordinator that woke slowly still committed old commands](replication-and-overload/slow-thaw-commits-a-command-twice.md)
- [A stage never outwaits a slow home](replication-and-overload/stage-never-outwaits-a-slow-home.md)
- [Earlier stalls slowed a failover](replication-and-overload/stalls-slow-the-next-failover.md)
- [The status calls the only bridge safe to restart](replication-and-overload/status-calls-the-only-bridge-safe.md)
- [Two slow disks were both safe to restart](replication-and-overload/two-slow-disks-pass-for-spares.md)
- [One unlucky round shut out a safety rule for 30 s](replication-and-overload/unlucky-round-shuts-out-safety.md)
- [Waiting puts overran the bags](replication-and-overload/waiting-puts-overrun-the-bags.md)
- [Waiting rules had `safety` requests refused](replication-and-overload/waiting-rules-refuse-safety-requests.md)
- [An event of a withheld part was taken twice](replication-and-overload/withheld-part-gives-its-event-back.md)
- [A withheld `safety` put raised `hold-ended`](replication-and-overload/withheld-put-claims-to-end-a-hold.md)

## Security

- [A token could hold under anybody's name](security/any-owner.md)
- [A token with an at sign could not override](security/at-sign-token.md)
- [A gateway that had left the site could not be revoked](security/departed-gateway-cannot-be-revoked.md)
- [Certificates expired with no warning, and were listed as good](security/expired-certificate-shows-good.md)
- [A waiting transaction committed after its token had expired](security/expired-token-still-commits.md)
- [An extra role took away the right to read units](security/extra-role-takes-away-units.md)
- [An `init` that failed halfway said that nothing had changed](security/failed-init-changes-the-secret-and-exits-2.md)
- [A new cluster with old secrets repeated nonces](security/fresh-cluster-repeats-nonces.md)
- [Two people with one name were one person](security/identity-by-name.md)
- [`init` failed on a long gateway name](security/init-fails-on-long-gateway-name.md)
- [A minority that led a building denied a new token and building](security/minority-with-one-leader-denies-a-token-and-a-key.md)
- [A new cluster on old credentials could repeat downlink nonces](security/nonces-repeat-after-a-new-founding.md)
- [The reason for an order out of service was not masked](security/out-of-service-reason-is-not-masked.md)
- [A person who was revoked at a site kept a session](security/person-revoked-at-a-site-keeps-a-session.md)
- [A renewal did not end the old certificate](security/renew-without-folder-ends-nothing.md)
- [A renewal dropped a coordinator's host names](security/renewal-drops-host-names.md)
- [A gateway that started again trusted a revoked coordinator](security/revocation-gaps.md)
- [A revocation took the majority away](security/revoke-costs-the-majority.md)
- [A revoked gateway came back on a renewal](security/revoke-misses-unused-renewal.md)
- [A revoked token still changed things](security/revoked-token-finishes-request.md)
- [A revoked token's stream got later outcomes](security/revoked-token-still-gets-outcomes.md)
- [A scoped reader saw names from outside the scope](security/scope-leaks-text.md)
- [A proof needed `operator` on its sensor](security/scoped-proof-needs-operator-on-its-sensor.md)
- [A waiting transaction committed after its session had ended](security/signed-out-session-still-commits.md)
- [One device's keys could forge its cell's downlink](security/stolen-sensor-moves-its-cell.md)
- [Connections that had not finished their TLS handshake were not counted](security/tls-handshakes-pass-the-limit.md)
- [A token could not be revoked by the spelling that made it](security/token-cannot-be-revoked-as-it-was-spelt.md)
- [An incarnation that was given twice could repeat uplink nonces](security/uplink-nonces-can-repeat.md)

## Site edits

- [A count with a template's variable in a string was always 0](site-edits/aggregate-ignores-template-string.md)
- [Aggregates kept old readings after a swap of names](site-edits/aggregate-keeps-readings-of-swapped-sensors.md)
- [`apply` disarmed a safety rule](site-edits/apply-disarms-safety-rule.md)
- [`apply` dropped a full bag](site-edits/apply-drops-a-full-bag.md)
- [`apply` passed over an edit of `holds` in silence](site-edits/apply-ignores-bag-edit.md)
- [An edit lifted a seven-day lock-out without a word](site-edits/apply-lifts-timed-safety-hold.md)
- [`apply --building` moved another building's plant](site-edits/apply-to-one-building-moves-the-others.md)
- [A borrowed unit ran at its old room's speed](site-edits/borrowed-unit-drops-hold.md)
- [A Brick import gave two air handlers one label](site-edits/brick-labels-confuse-things-of-one-name.md)
- [A Brick import left laboratories and offices out of `rooms`](site-edits/brick-rooms-omit-laboratories.md)
- [`where` skipped a box that two air handlers feed](site-edits/brick-where-skips-a-box-with-two-feeders.md)
- [A disable was lost if it came while its zone was being renamed](site-edits/disable-during-a-rename-is-lost.md)
- [A disabled rule fired after an edit](site-edits/disable-lost-when-home-moves.md)
- [An import dropped alarm limits without a note](site-edits/ede-alarm-limits-dropped-without-a-note.md)
- [A maker's EDE export was refused](site-edits/ede-export-is-refused.md)
- [A stage that an edit made impossible was tried for ever](site-edits/edit-strands-a-stage.md)
- [A rule that was edited got a `missed` for a match that it then served](site-edits/edited-rule-gets-a-false-missed.md)
- [A rule that was given a timer got a `missed` for a match that it had tried](site-edits/edited-rule-with-a-timer-gets-a-false-missed.md)
- [An edit that `plan` called harmless lifted holds and lost events](site-edits/harmless-edit-lifts-safety-holds.md)
- [Removing a device crashed the leader](site-edits/health-of-a-removed-device.md)
- [An interlock with a template's variable in a string forbade nothing](site-edits/interlock-ignores-template-string.md)
- [An interlock could be removed without `--disarm`](site-edits/interlock-removed-without-disarm.md)
- [A unit that came back under another name had lost its latch](site-edits/latch-is-lost-when-a-device-returns-renamed.md)
- [Making a point `momentary` ended its latch](site-edits/momentary-edit-ends-a-latch.md)
- [Moving a building fired an unchanged rule again](site-edits/moving-a-building-fires-a-rule-again.md)
- [A unit with a max of 60 was driven to 90](site-edits/narrowed-range-drives-past-max.md)
- [A narrower range dropped a left-out `safety` put](site-edits/narrower-range-drops-a-left-out-safety-put.md)
- [A new device inherited a latch](site-edits/new-device-inherits-a-latch.md)
- [A new device showed `ok` on a removed one's word](site-edits/new-device-inherits-a-removed-ones-health.md)
- [Replacing a device that is out of service needs `--disarm`](site-edits/out-of-service-device-needs-disarm.md)
- [A hold that waited after then was stranded](site-edits/owed-hold-escapes-plan.md)
- [`rouse plan` failed on a large site](site-edits/plan-fails-on-a-large-site.md)
- [`plan` judged rules on the clock by the old time zone](site-edits/plan-goes-by-the-old-time-zone.md)
- [`plan` hid the firings that follow an upgrade](site-edits/plan-hides-firings-after-an-upgrade.md)
- [`plan` left a sensor that returns to service out of its aggregate](site-edits/plan-leaves-a-returning-sensor-out-of-an-aggregate.md)
- [`plan` listed a firing for an unchanged `let`](site-edits/plan-lists-a-firing-for-an-unchanged-let.md)
- [`plan` listed firings for a renamed room that kept its matches](site-edits/plan-misjudges-a-renamed-room.md)
- [`plan` named the wrong rules on `health`](site-edits/plan-misjudges-health-rules.md)
- [`plan` missed a waiting rule that the edit frees](site-edits/plan-misses-a-rule-that-an-edit-frees.md)
- [`plan` and `replay` missed a schedule that a new time zone moves](site-edits/plan-misses-a-schedule-in-a-new-zone.md)
- [plan did not list a firing that followed a rename](site-edits/plan-omits-firing-after-rename.md)
- [A point was removed under a prepared branch](site-edits/point-removed-under-a-promise.md)
- [A lower `max` dropped a left-out `safety` put](site-edits/range-edit-drops-a-left-out-safety-put.md)
- [A late join of an earlier life shut a device out](site-edits/refitted-device-stays-refused.md)
- [A refused edit disabled a rule, and a rollback brought back an order that had been ended](site-edits/refused-apply-disables-a-rule.md)
- [Boards with new keys and old flash never joined](site-edits/rekeyed-board-never-joins.md)
- [A removed device's part showed applied](site-edits/removed-device-shows-applied.md)
- [A new name and cell together dropped a safety hold](site-edits/rename-and-move-drops-holds.md)
- [A rename called people for an acknowledged alarm](site-edits/rename-calls-for-an-acknowledged-alarm.md)
- [A rename cleared the alarms of its device and rule](site-edits/rename-clears-a-live-alarm.md)
- [A rule in another building never fired again after a rename](site-edits/rename-leaves-stale-copy.md)
- [A rename lost a committed part](site-edits/rename-loses-a-commit.md)
- [A rename raised `missed` for a far rule that then fired](site-edits/rename-misses-a-far-match.md)
- [A part became pending on hardware that never voted](site-edits/rename-onto-a-promised-name.md)
- [A rename made a dead device healthy](site-edits/rename-revives-a-dead-device.md)
- [A pending part showed applied after a rename](site-edits/rename-shows-applied.md)
- [A drive that gets a new name and address at once is written its initial values](site-edits/rename-with-a-new-address-writes-initial.md)
- [A renamed building's history and alarms vanished](site-edits/renamed-building-loses-history.md)
- [A unit that was put back under another name lost its last command](site-edits/renamed-device-put-back-loses-its-command.md)
- [A disabled rule with a `hold` fired when it was renamed](site-edits/renamed-hold-rule-escapes-disable.md)
- [Renaming a room ended an alarm whose cause lasted](site-edits/renamed-room-ends-a-live-alarm.md)
- [Renaming a room lost a put that waited for its bag](site-edits/renamed-room-loses-a-waiting-put.md)
- [A rule that was renamed with its room's bags fired again](site-edits/renamed-rule-fires-again.md)
- [A renamed rule raised `missed` for an event that it had served](site-edits/renamed-rule-misses-an-event-that-it-took.md)
- [A renamed rule that takes tuples raised `missed`, and then fired](site-edits/renamed-taker-raises-missed.md)
- [A disabled template that was renamed did not cover its new rules](site-edits/renamed-template-gains-enabled-rules.md)
- [`replace` disarmed a safety rule unasked](site-edits/replace-disarms-a-safety-rule-unasked.md)
- [During an upgrade, `replace` disarmed a safety rule unasked](site-edits/replace-disarms-during-an-upgrade.md)
- [A replay lost the readings of a renamed sensor](site-edits/replay-loses-a-renamed-sensor.md)
- [`replay` missed what a rule stores, and when an alarm comes](site-edits/replay-misses-what-a-rule-stores.md)
- [A replay left out commands to store bags](site-edits/replay-omits-commands-to-store-bags.md)
- [A replay left out commands from before a rename](site-edits/replay-omits-commands-under-former-names.md)
- [A replay left out readings from before a rename](site-edits/replay-omits-in-silence.md)
- [A replay left out a command that came just before its end](site-edits/replay-omits-its-last-command.md)
- [A replay split a person's transaction](site-edits/replay-splits-a-persons-transaction.md)
- [`replay` took a renamed probe's limit alarm for another](site-edits/replay-takes-a-renamed-limit-for-another.md)
- [A rollback ended an order that a device is out of service](site-edits/rollback-ends-out-of-service.md)
- [Rolling back a first `hardware_id` named a unit that does not exist](site-edits/rollback-of-an-id-names-no-unit.md)
- [Rolling back a rename let a replaced unit back in](site-edits/rollback-of-rename-readmits-old-unit.md)
- [A disabled rule fired when it was renamed with its devices](site-edits/rule-renamed-with-its-room-escapes-disable.md)
- [A rule that an edit moves can fire in both homes](site-edits/slow-move-fires-in-both-homes.md)
- [A site of 1 MB ran a majority out of heap](site-edits/small-site-exhausts-coordinators.md)
- [Swapping two rooms' detectors ended the order that disabled one room's rule](site-edits/swapped-detectors-end-a-disable.md)
- [Rooms that swapped names fired their rules again](site-edits/swapped-rooms-fire-again.md)
- [A short disable of a template ended a longer one of its rule](site-edits/template-disable-ends-longer-disable.md)
- [A template's name stayed unfilled in a string](site-edits/template-name-in-string.md)
- [A unit under a new name repeated nonces](site-edits/unit-under-a-new-name.md)
- [Two units that swapped ids across buildings both stopped working](site-edits/units-swapped-across-buildings.md)
- [Waiting stages hid a part from an edit](site-edits/waiting-stages-hide-a-part-from-an-edit.md)
- [A rule that only watched changed whose hold another rule released](site-edits/watch-only-rule-redirects-a-release.md)
- [`where has` dropped a line with no warning](site-edits/where-has-drops-a-line-without-warning.md)
- [A reason passes for a rollback](site-edits/why-passes-for-a-rollback.md)

## Testing

- [One cell's record ran 17 ms ahead of the others](testing/bench-clock-read-twice.md)
- [The test bench's rollback made a disk that never was (fixed)](testing/bench-rollback-tears-the-disk.md)
- [The browser's driver sometimes exited as it started](testing/browser-driver-takes-a-used-port.md)
- [The check `one-result` refuses `superseded` for a rule that an edit added](testing/check-refuses-an-added-rules-superseded.md)
- [Two checks misjudged commits that waited in a starved log](testing/checks-misjudge-a-starved-log.md)
- [The check on missed matches saw too much, and too little](testing/checks-raise-false-alarms.md)
- [`fresh-votes` took a sample within the deadband for a contradiction](testing/deadband-check-sees-a-wipe-as-a-contradiction.md)
- [An expectation missed a short change](testing/expectation-misses-a-short-change.md)
- [A later commit was credited to an expected firing that never happened](testing/expects-does-not-fail.md)
- [A test killed the gateway in the middle of a retry](testing/gateway-killed-in-a-retry.md)
- [independent-check-misjudges](testing/independent-check-misjudges.md)
- [The independent check waited for ever for a judge that was killed](testing/killed-judge-hangs-the-check.md)
- [A simulated device in its own process could be deaf for good](testing/lone-device-cannot-read-bundles.md)
- [Random histories with jams lost a match, and recorded some that never were](testing/match-oracle.md)
- [The judge called skipped readings false misses in a run that was cut short](testing/peak-records-a-false-miss.md)
- [The seeded simulation recorded faults as worse than they were](testing/soak-excuses-too-much.md)
- [tests-step-round-a-bug, in the independent check](testing/tests-step-round-a-bug-independent-check.md)
- [A rule lost its turn at a promised point](testing/tests-step-round-a-bug-waiting.md)
- [Tests stepped round a bug](testing/tests-step-round-a-bug.md)
- [Tests that depended on timing](testing/tests-that-race.md)
- [Three checks failed on legal histories of failing plant](testing/three-checks-of-failing-plant.md)
- [`rouse verify` passed what it should have failed](testing/verify-is-blind.md)

## Transactions

- [An abort was committed by the next leader](transactions/abort-is-committed-by-next-leader.md)
- [One valid transaction froze its building's leader](transactions/chained-lines-freeze-a-leader.md)
- [A commit came after its sensor had been let go](transactions/commit-outlives-its-sensor-lock.md)
- [A transaction passed an older one, gave way to it and passed it again, without end](transactions/convoy-passes-and-gives-way-for-ever.md)
- [A foreign value under a hold was erased with no alarm](transactions/covered-foreign-slot-is-erased.md)
- [A deadline blamed the bag at which the last round was queued for a moment](transactions/deadline-blames-a-moments-queue.md)
- [A line that takes a token chose before the line above it](transactions/early-line-chooses-first.md)
- [A run of elections passed for an outage of all coordinators](transactions/elections-pass-for-an-outage.md)
- [`else` committed although its `if` had become true](transactions/else-commits-while-its-if-is-true.md)
- [`else` ran although the `if` could be true](transactions/else-for-a-missing-tuple.md)
- [An `else` committed although a `none` below a `get` had become false](transactions/else-ignores-a-none-below-a-get.md)
- [An `else` never ran for a value that is not a number](transactions/else-never-runs-for-a-non-number.md)
- [An `else` waited although it could be met](transactions/else-tries-one-choice.md)
- [An `else` could never be met](transactions/else-variable-captured.md)
- [A change of leader can join two cascades](transactions/failover-joins-two-cascades.md)
- [A new leader throttled a short cascade for one that had ended](transactions/failover-throttles-a-finished-cascade.md)
- [Each change of leader gave a loop another 32 free firings](transactions/failover-unthrottles-a-loop.md)
- [An `else` across buildings never ran while its first bag was busy](transactions/far-else-starves-on-a-busy-bag.md)
- [An `else` across buildings never ran while a sensor in its guard kept reporting](transactions/far-else-starves-on-a-changing-reading.md)
- [A gateway that was frozen by turns kept locks until that ended](transactions/frozen-gateway-keeps-locks.md)
- [A join committed with a newer tuple although the oldest could match](transactions/join-passes-over-an-older-tuple.md)
- [A join passed over its oldest choice because of a transaction that came after it](transactions/join-sees-a-later-transaction.md)
- [A key's answer changed at a failover](transactions/key-answer-flips.md)
- [A leader showed a part's state, and an alarm's id, before its log had them](transactions/leader-shows-what-is-not-logged.md)
- [Loops of rules ran free](transactions/loop-is-not-throttled.md)
- [A loop ran free if one of its rules had a variable twice in a line](transactions/loop-with-a-variable-twice-runs-free.md)
- [A new rule missed matches from before its time](transactions/new-rule-misses-the-past.md)
- [A name used again after a `none` crashed every leader](transactions/none-variable-used-again.md)
- [A `none` with one new variable twice stopped the leader](transactions/none-with-a-variable-twice.md)
- [Another gateway's stamp passed as fresh](transactions/old-gateway-stamp-passes-as-fresh.md)
- [A vote for the last leader's part counted for the next leader's](transactions/old-ready-counts-for-new-part.md)
- [An old vote made the leader's loop spin](transactions/old-vote-between-late-steps.md)
- [An operator's command refused a hold that outranks it](transactions/operator-refuses-a-higher-slot.md)
- [A rule that wrote a note beside what it reads was throttled as a loop](transactions/own-note-throttles-a-rule.md)
- [A branch in doubt blinds a sensor](transactions/reader-in-doubt-blinds-a-sensor.md)
- [Readers of one fan held up a `safety` rule](transactions/readers-of-a-fan-block-a-safety-rule.md)
- [The repeat of an order that had done nothing undid a later one](transactions/repeated-idle-order-undoes-a-later-one.md)
- [A rule saw half of a commit](transactions/rule-sees-half-a-transaction.md)
- [Comfort commands held up smoke control](transactions/safety-behind-comfort.md)
- [A safety transaction that had waited for a tuple ranked last](transactions/safety-loses-its-head-start.md)
- [A safety request took its permit after just over 1.5 s](transactions/safety-permit-taken-late.md)
- [A search passes over a tuple with which a line cannot be worked out](transactions/search-passes-over-a-fault.md)
- [Aggregates, labels and settings gave wrong answers at their edges](transactions/sequences-at-their-edges.md)
- [An `rd` of a slot chose before the line above it](transactions/slot-read-chooses-first.md)
- [A slow log aged a vote past two seconds](transactions/slow-log-ages-a-vote.md)
- [A search that could not end kept writers out of its bag for good](transactions/stilled-bag-starves-its-writers.md)
- [A store bag gave a tuple that was not the oldest](transactions/store-bag-order.md)
- [A suspended machine committed on an old vote](transactions/suspended-leader-commits-old-vote.md)
- [A client crashed another building's leader](transactions/too-many-lines-for-another-shard.md)
- [A `safety` rule that waited for a device's health called nobody](transactions/unjudged-device-silences-a-safety-rule.md)
- [Two matches may count as one when the break between them comes late or never](transactions/unpublished-break-joins-two-matches.md)
- [A stale vote is reported as younger than it was](transactions/vote-age-told-too-low.md)
- [One waiting `else` took half a processor](transactions/waiting-else-keeps-a-leader-busy.md)
- [A loop opened a damper for a fan that had been stopped](transactions/waiting-loop-follows-a-replaced-command.md)
- [A waiting safety request lost its tuple while it regained its head start](transactions/waiting-safety-loses-to-comfort.md)

## Upgrades

- [Until an upgrade was finished, a wrong clock still ended a long hold early](upgrades/hold-ends-early-in-an-upgrade.md)
- [A leader and its followers differed during an upgrade](upgrades/leader-and-followers-differ-in-upgrade.md)
- [Old firmware would have moved an output to the older value](upgrades/newer-value-lost-on-old-firmware.md)
- [Some bugs of 0.2.0 lasted until the upgrade was finished](upgrades/old-bugs-last-through-an-upgrade.md)
- [A radio driver written for 0.2.0 would have gone unheard](upgrades/old-radio-driver-unheard.md)
- [Any upgraded cluster took a disk from before the upgrade for its own](upgrades/old-release-disk-names-no-cluster.md)
- [The apply after an upgrade from 0.1.0 ended a safety hold](upgrades/upgrade-apply-ends-safety-hold.md)
- [The manual said that events outlast the upgrade from 0.1.0](upgrades/upgrade-from-0.1.0-expires-events.md)

## Wired equipment

- [Each busy answer fired a rule again](wired-equipment/bacnet-busy-answer-fires-a-rule-again.md)
- [One busy sensor refused a safety stop](wired-equipment/bacnet-busy-sensor-refuses-a-safety-stop.md)
- [A failed probe's -40 passed for a reading](wired-equipment/bacnet-failed-sensor-value-passes-as-good.md)
- [A modulating output refused a safety stop](wired-equipment/bacnet-modulating-output-is-a-fault.md)
- [A renamed BACnet device took its own slots for an override](wired-equipment/bacnet-rename-leaves-an-override.md)
- [A BACnet site was told to fill in wake periods](wired-equipment/bacnet-site-in-mid-upgrade.md)
- [Commands went to a BACnet controller that had taken the address](wired-equipment/bacnet-writes-to-a-controller-that-took-the-address.md)
- [A blackout started a brief hold on wired equipment again](wired-equipment/blackout-replays-a-brief-wired-hold.md)
- [A moment's silence kept a wired hold on while the coordinators were down](wired-equipment/blip-keeps-a-wired-hold-on.md)
- [Busy MQTT meters hid a leak for minutes, with no alarm](wired-equipment/busy-meters-hide-a-leak-for-minutes.md)
- [A fan stayed off after 10 s without power](wired-equipment/drive-locked-out-after-power-blip.md)
- [A long hold that had run out started a wired pump again](wired-equipment/expired-hold-restarts-a-wired-pump.md)
- [A gateway without its files started a stopped fan](wired-equipment/gateway-data-follows-the-directory.md)
- [Equipment whose files could not be made stayed out of service](wired-equipment/gateway-full-disk-leaves-equipment-out.md)
- [A gateway's hung disk kept a timed hold](wired-equipment/gateway-hung-disk-keeps-a-timed-hold.md)
- [A restarted gateway starts a stopped fan again](wired-equipment/gateway-restart-restarts-a-stopped-fan.md)
- [An ignored write passed for rounding (mended)](wired-equipment/ignored-write-passes-for-rounding.md)
- [An undelivered command shows as the last known value](wired-equipment/last-known-shows-an-undelivered-command.md)
- [The last points of a busy meter were never reported](wired-equipment/last-point-of-a-busy-meter-is-never-reported.md)
- [A left-out release jammed restarted equipment](wired-equipment/left-out-release-jams-restarted-equipment.md)
- [The first LoRaWAN frame after a join was ignored](wired-equipment/lorawan-first-frame-after-a-join-is-dropped.md)
- [A write that was answered with "accepted" was made 46 times](wired-equipment/modbus-accepted-is-written-again.md)
- [A drive that was busy for seconds stayed in `fault`](wired-equipment/modbus-busy-drive-is-given-up-for-good.md)
- [A drive that was briefly busy kept a timed hold until the coordinators returned](wired-equipment/modbus-busy-drive-keeps-hold-without-coordinators.md)
- [A busy drive counted as faulty](wired-equipment/modbus-busy-is-a-fault.md)
- [Equipment that closes its connections voted yes and was never written](wired-equipment/modbus-closed-connection-stalls-a-commit.md)
- [A Modbus setting under another name passed as a label (mended)](wired-equipment/modbus-column-passes-as-a-label.md)
- [A dead drive was ok after a restart](wired-equipment/modbus-dead-drive-shows-ok.md)
- [One dead unit took 97% of a serial line](wired-equipment/modbus-dead-unit-silences-its-line.md)
- [A write that was in doubt was made over a later stop at the panel](wired-equipment/modbus-doubt-hides-an-override.md)
- [Editing a range ended a brief hold on the same equipment](wired-equipment/modbus-edit-of-a-range-ends-brief-hold.md)
- [A hold that had ended behind a refused write was listed again](wired-equipment/modbus-ended-hold-is-listed-again.md)
- [Rounding was an override, and blocked a safety stop](wired-equipment/modbus-float-last-bit-is-an-override.md)
- [Half of a value stayed in a drive](wired-equipment/modbus-half-written-value-stays.md)
- [A hold's end, or an edit, started a stopped fan](wired-equipment/modbus-hold-end-over-override.md)
- [Behind an unanswered write, a hold's end was written to an overridden fan](wired-equipment/modbus-hold-end-starts-an-overridden-fan.md)
- [Writes out of order, a short hold, and rounding past max](wired-equipment/modbus-lesser.md)
- [One slow host name silenced all Modbus equipment (mended)](wired-equipment/modbus-name-lookup-silences-all.md)
- [A drive that takes only function 16 was never written](wired-equipment/modbus-only-function-16.md)
- [Equipment that was moved back to an earlier gateway was started over an override](wired-equipment/modbus-override-written-over-after-move-back.md)
- [Behind an ignored write, each stop at the panel was undone](wired-equipment/modbus-panel-stop-is-undone-for-ever.md)
- [A pump started after its valve had closed](wired-equipment/modbus-pump-starts-after-its-valve-has-closed.md)
- [A drive that restarted at once between two writes was taken for overridden](wired-equipment/modbus-quick-restart-between-writes-is-an-override.md)
- [A refused second hold kept the pump on](wired-equipment/modbus-refused-second-hold-keeps-the-pump-on.md)
- [A refused write of one step was applied](wired-equipment/modbus-refused-step-is-applied.md)
- [A refused write kept a timed hold in force for ever](wired-equipment/modbus-refused-write-keeps-hold-for-ever.md)
- [A refused write kept a timed hold while the coordinators were away](wired-equipment/modbus-refused-write-keeps-hold-without-coordinators.md)
- [A Modbus write could be repeated, or stand in part out of range (mended)](wired-equipment/modbus-repeats-and-halves.md)
- [A drive that restarted got half a part](wired-equipment/modbus-restart-between-writes.md)
- [A fan that was stopped during a silence was started again](wired-equipment/modbus-restarts-a-fan-stopped-in-silence.md)
- [A brief hold on wired equipment ended when its gateway restarted](wired-equipment/modbus-short-hold-ends-at-gateway-restart.md)
- [A narrowed range dropped a write in silence](wired-equipment/modbus-skipped-write.md)
- [A slow drive that limited its setpoint was still written for ever](wired-equipment/modbus-slow-write-not-kept-repeats-for-ever.md)
- [A drive that answered a write after 1.2 s was written for ever](wired-equipment/modbus-slow-write-repeats-for-ever.md)
- [An abandoned write landed after a later commit](wired-equipment/modbus-stale-write.md)
- [On a serial line a healthy drive missed the action bound](wired-equipment/modbus-survey-after-each-write-is-late.md)
- [A room showed its neighbour's reading](wired-equipment/modbus-takes-another-units-answer.md)
- [Three lost writes left a `safety` stop unwritten](wired-equipment/modbus-three-lost-writes-keep-a-hold.md)
- [`when for` counted a pause in the middle of a long survey](wired-equipment/modbus-timer-counts-a-pause-within-a-survey.md)
- [A timer counted the time in which a drive was silent](wired-equipment/modbus-timer-counts-blind-time.md)
- [`when for` counted time in which a drive was not read](wired-equipment/modbus-timer-counts-unread-time.md)
- [A write that got no answer kept a timed hold on another point](wired-equipment/modbus-unanswered-write-keeps-another-hold.md)
- [A sensor that could not be read kept a timed hold](wired-equipment/modbus-unreadable-probe-keeps-a-hold.md)
- [A restart lost a committed write](wired-equipment/modbus-write-lost-at-restart.md)
- [Equipment that had not kept a write was still written to](wired-equipment/modbus-writes-during-override.md)
- [Moved equipment had two writers](wired-equipment/moved-equipment-has-two-writers.md)
- [A gateway on an old copy of its folder forgot a hold](wired-equipment/old-gateway-folder-lifts-safety-hold.md)
- [A gateway wrote to equipment that had been taken from it (mended as far as Modbus allows)](wired-equipment/old-gateway-writes-after-a-forced-move.md)
- [A released hold came back behind another left-out command](wired-equipment/released-hold-returns-behind-another-left-out-command.md)
- [A renamed drive is written its initial values](wired-equipment/rename-writes-initial.md)
- [Renamed files were not synced in their folders (mended)](wired-equipment/renames-are-not-synced.md)
- [A restarted drive was started against a left-out stop](wired-equipment/restarted-drive-starts-against-a-left-out-stop.md)
- [A resume starts a fan that was stopped at its panel](wired-equipment/resume-restarts-a-stopped-fan.md)
- [After coordinators came back on old disks, a gateway took its own write for an override](wired-equipment/resume-takes-own-write-for-override.md)
- [On a slow disk, edited equipment never came back](wired-equipment/slow-gateway-disk-locks-out-edited-equipment.md)
- [A computed value locked a fan out](wired-equipment/small-rounding-locks-equipment-out.md)
- [A suspended gateway overran a hold, and trusted an old report (mended)](wired-equipment/suspended-gateway-overruns-a-hold.md)
- [An uptime that ran over unread started a stopped fan (mended)](wired-equipment/unread-wrap-restarts-a-stopped-fan.md)
- [The trend of a sensor that refused every read showed its last reading](wired-equipment/unreadable-modbus-sensor-keeps-its-trend.md)
- [A write that never reached the gateway's disk started a stopped fan again (mended)](wired-equipment/unsaved-write-restarts-a-stopped-fan.md)
- [An override that nobody saw was written over](wired-equipment/unseen-override-is-written-over.md)
- [A left-out put that could never be taken blocked a release](wired-equipment/untakeable-left-out-put-blocks-a-release.md)
- [A gateway with wired equipment kept its cell when its radio died](wired-equipment/wired-cell-keeps-a-dead-radio.md)
- [Wired sensors used up their cell's ration of samples](wired-equipment/wired-samples-starve-a-cell.md)
- [An uptime that runs over passes for a restart](wired-equipment/wrapped-uptime-restarts-a-stopped-fan.md)
- [A cache that Zigbee2MQTT published for Home Assistant passed as fresh](wired-equipment/zigbee-cache-sent-for-home-assistant-passes-as-fresh.md)
