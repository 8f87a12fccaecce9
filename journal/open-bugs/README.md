# Open bugs

`journal/index` writes this page.

- [A healthy valve's window is missed for 30 s](a-window-is-missed-again-and-again.md)
- [A part shows `pending` for over 5 s after its device has acted (open)](applied-shown-late.md)
- [At a campus's size, the bridge misses removed devices](bridge-misses-removed-devices-at-campus-size.md)
- [An edit that clamps a fan leaves its proof waiting](clamping-edit-leaves-a-proof-waiting.md)
- [A cluster of one coordinator has no witness](cluster-of-one-has-no-witness.md)
- [Collisions collapsed a cell](collisions-collapse-a-cell.md)
- [A search that is cut short says that nothing matches](cut-short-search-says-no-match.md)
- [A dead drive still stands somewhere while it is out of service](dead-drive-still-stands-while-out-of-service.md)
- [A failed `comfort` round shuts out `safety`](failed-comfort-round-shuts-out-safety.md)
- [A slot that lesser work has filled refuses a `safety` put](full-slot-refuses-a-safety-put.md)
- [A gateway that fell behind never caught up](gateway-overload.md)
- [Timed holds end 1.035 s apart after a session opens on a slow link](holds-end-apart-on-a-slow-link.md)
- [A pool of over 16 tokens starves a `when for`](large-pool-starves-a-when-for.md)
- [A large site keeps few versions](large-site-keeps-few-versions.md)
- [The `lead-lag` example starts a fan that is held off](lead-lag-example-starts-a-fan-that-is-held-off.md)
- [Many dead dampers delay a rule that says `if able`](many-dead-dampers-delay-if-able.md)
- [The time to raise a match's alarms grows by the square of its names](many-names-are-raised-slowly.md)
- [A proof over MQTT is not marked `no_vote`](mqtt-proof-is-not-marked-no-vote.md)
- [Buttons that are kept in order slow a deep overload](ordered-buttons-slow-a-deep-overload.md)
- [An attempt blamed the battery for its own failed rounds](peak-faults-hold-a-rule-back.md)
- [`plan` omits a firing that `resets` frees](plan-omits-a-firing-that-resets-frees.md)
- [One refused write vetoes a safety stop of another output](refused-write-vetoes-a-safety-stop.md)
- [On a busy machine a coordinator can take over 5 s to rejoin](rejoin-by-snapshots-is-slow.md)
- [A repeated command loses the order of `then`](repeated-command-loses-the-order-of-then.md)
- [`replace` drops its reason](replace-drops-its-reason.md)
- [`replay` plays a device that was out of service as healthy](replay-ignores-out-of-service.md)
- [`replay` lets commands pass a new latch](replay-lets-commands-pass-a-new-latch.md)
- [The advised reset never works past 32 latches](reset-advice-never-works-past-32.md)
- [A restless reading is never copied to a far building](restless-room-never-commits.md)
- [Calls that are made as a building resumes are lost](resume-drops-calls-made-as-it-resumes.md)
- [Rough cells miss other time limits](rough-seeds.md)
- [Rule tests see a false `no-backup` alarm](rule-tests-see-a-false-no-backup-alarm.md)
- [Three seeds stopped failing with no known fix](seeds-that-moved.md)
- [Deep sleepers stay locked, and overspend, after an outage](sleepers-after-an-outage.md)
- [A lasting match in a rough cell is not served within 30 s](slow-recovery.md)
- [A coordinator with a small heap dies as it catches up](small-heap-dies-after-a-pause.md)
- [The `smoke-control` example misses a relief that falls shut](smoke-example-misses-a-relief-that-falls-shut.md)
- [Stored averages fill the heap](stored-averages-fill-the-heap.md)
- [A far detector spends too much in a storm of alarms (open)](storm-drains-a-far-detector.md)
- [The stream of many buildings cannot resume](stream-of-many-buildings-cannot-resume.md)
- [Swapped names swap the gaps of their trends](swapped-names-swap-trend-gaps.md)
- [A call point that is tested while out of service fires at its return](tested-call-point-fires-on-its-return.md)
- [A rule with `then` falls behind its events](then-falls-behind.md)
- [Doors that count in two buildings jammed (partly open)](two-counter-jam.md)
- [Two buttons whose rules have different homes can be reordered](two-homes-reorder-two-buttons.md)
- [An error that met every leader's tick left its building without one (partly open)](unblamed-error-leaves-no-leader.md)
- [A unit that moves to another building in two edits returns to service](unit-moved-in-two-edits-returns-to-service.md)
- [A frame without a stamp is dated by its arrival](unstamped-frame-is-dated-by-arrival.md)
- [Events that no rule takes crowd out one that safety needs](untaken-events-crowd-out-a-safety-event.md)
- [A left-out value that Modbus equipment cannot take stays owed](unwritable-left-out-put-stays-owed.md)
- [A waiting safety transaction could lose a tuple in another building](waiting-safety-loses-a-far-tuple.md)
- [A watching rule stops after 256 tuples](watch-only-stops-after-256.md)
- [`why` calls a read of another building's held output met](why-calls-a-held-rd-met.md)
- [A wide read was neither served nor refused](wide-read-never-commits.md)
- [With no wake-up receivers, a match that lasted two wake periods went unserved](windows-are-missed-in-a-busy-cell.md)
