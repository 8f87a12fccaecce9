# Open bugs

`journal/index` writes this page.

- [A healthy valve's window is missed for 30 s](a-window-is-missed-again-and-again.md)
- [A part shows `pending` for over 5 s after its device has acted (open)](applied-shown-late.md)
- [Collisions collapsed a cell](collisions-collapse-a-cell.md)
- [A gateway that fell behind never caught up](gateway-overload.md)
- [Timed holds end 1.035 s apart after a session opens on a slow link](holds-end-apart-on-a-slow-link.md)
- [An attempt blamed the battery for its own failed rounds](peak-faults-hold-a-rule-back.md)
- [On a busy machine a coordinator can take over 5 s to rejoin](rejoin-by-snapshots-is-slow.md)
- [Rough cells miss other time limits](rough-seeds.md)
- [Three seeds stopped failing with no known fix](seeds-that-moved.md)
- [Deep sleepers stay locked, and overspend, after an outage](sleepers-after-an-outage.md)
- [A lasting match in a rough cell is not served within 30 s](slow-recovery.md)
- [A coordinator with a small heap dies as it catches up](small-heap-dies-after-a-pause.md)
- [A far detector spends too much in a storm of alarms (open)](storm-drains-a-far-detector.md)
- [A rule with `then` falls behind its events](then-falls-behind.md)
- [Doors that count in two buildings jammed (partly open)](two-counter-jam.md)
- [An error that met every leader's tick left its building without one (partly open)](unblamed-error-leaves-no-leader.md)
- [A waiting safety transaction could lose a tuple in another building](waiting-safety-loses-a-far-tuple.md)
- [A wide read was neither served nor refused](wide-read-never-commits.md)
- [With no wake-up receivers, a match that lasted two wake periods went unserved](windows-are-missed-in-a-busy-cell.md)
