# Going ahead without a device

**Problem.** A controls engineer broke one damper under the manual's smoke rules. It kept smoke control from the other damper, and
later kept the floor from resetting until an administrator had edited the site. The manual's remedy was one rule for each device.

## Where a left-out command waits

| option | why, or why not |
|---|---|
| Commit it to the mirror at once, and give the device a snapshot when it returns. | Replacement, latches and order would come free, and delivery would be atomic. But the mirror would show what no device has voted on, a faulty device that still talks would take the snapshot at once, and a join is a second path to the plant, with its own judge of interlocks. Not built. |
| A list in each device's state. | It follows the hardware by itself. It would need its own code for backups, edits, lists and replacement. Not built. |
| **A staged part in a stage of its own** (100 plus that of its line). | Chosen. Everything that skips an op after `then` skips it too, and renames, backups and superseding needed no new code. Such parts are kept out of the index by transaction, so no stage waits for them and nothing polls them briskly. |

The branch leaves a device out as it binds, from logged health alone, so a device in another building needs no new message. The device
is claimed, so the command has its place in the order, but it has no part and no vote.

## What it means

- **Absent** includes an override and a dead gateway, since both refuse a smoke rule just as a dead damper does. It does not include a
  broken probe, although that shows as `fault`: the outputs beside it work.
- **Later stages go on,** even past a part that was sent and whose device then died. Otherwise `if able` would help only if the device
  chose its moment. What must not happen without it is an interlock's to say.
- **At its worst** means anywhere, and not its last command. A faulty fan is logged at 80 and stands still. The price: with a dead
  damper, `dampers 20 if able, then fan 30` is refused whole under `open-without-fan`, and the fan stays high.
- **Refused forms.** A late timed hold or pulse would act at a time that nobody chose, and a timed hold that replaced an owed `release`
  and then expired would lose that release. A loop would repeat its command anyway, and can read `health`.
- **Order of delivery.** A transaction has one priority, so a device's owed commands cannot go as one. In the order of their commits, an
  old `put 100` would open a damper for a moment before its smoke hold arrived. So holds go first, by priority, and releases last.
- **A replaced or wiped unit** [is not given a released hold](../../mended-bugs/holds-and-stages/wiped-device-gets-a-released-hold.md).

## Out of service

The site's column drops a device from globs when the site is compiled. An operator's mark cannot do that: the shard does not know which
lines came from globs, and telling it would change every rule's text and so fire them all again. Treating all commands as `if able`
would let a mark on a fan open the dampers without it. So a mark stops transactions as a fault does, and `--leave-out` is the
operator's audited word that the rest may go ahead. A device that a `safety` rule uses takes the right to disarm, since the mark can
stop that rule.

## Figures

On the virtual clock, from the death to the other output's move:

| what has just died | wait |
|---|---|
| A device with a wake-up receiver | under 5 s, within the first attempt |
| One without, with a period of 2 s | 16 s at first; 8 s once its silence was logged at once, and not at the next sweep |
| Its gateway | 16 s |

A rule without the words pays one pass over its effects as it binds, one over its ops as it commits, and a look at an empty map. That
was not timed.

## What the seeds found

Of the first 320 seeds of `soak --plant` that draw these forms, two failed for the system and seven for checks that knew nothing of them.

- A stage whose other devices were left out did not count as tied, since an op with no number used to mean a store bag.
- A client's left-out `safety` put, delivered after a newer one of the same value, took that one's latch, so the old id reset it. I had
  kept the same value from superseding a `safety` put, so that a lesser rule could not erase its latch. Its own source now does.

A wrong guess: that an edit can hand a removed device's name to another, which would then get its commands. That counts as a new unit
of the same device, which should get them.
