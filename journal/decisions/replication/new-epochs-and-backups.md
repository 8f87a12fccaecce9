# New epochs, backups and replaced devices

## The problem

A shard halted when three devices knew more than its log, and nothing could start it again. A forced recovery did not
halt it at all, and went on with numbers, incarnations and cell epochs that may have been used. The last two are radio
nonces. A restore has the same trouble, at its worst: one file may be restored twice.

## How far to jump

| option | why not |
|---|---|
| Add a large constant to what the log has | Two restores of one file land on the same numbers. |
| Ask devices and gateways for the highest that they have seen | The question needs a cell epoch first, and a restarted gateway or a wiped device has forgotten. |
| A random epoch | Devices and gateways need order, and an incarnation has 20 bits. |
| **Floors that follow from the wall clock** | Chosen. It is the one place where safety rests on a clock, and it costs five-byte part numbers afterwards. |

Hours are too coarse for incarnations, so the shard also fences a device again if it hears it at or above its fence.
`MendingTest` restores one file twice, within an hour, and checks that no downlink nonce, part number or id repeats.

Pause, load and resume each end the leader and start another on the same member, in a higher shown term. Changing a
running leader in place would have needed a case in every cache. This way it is a failover, which is well tested.

## Comparing without moving anything

The first idea was to have every device join again at once. That drives the plant to the backup's state before anybody has
looked. The radio has no upload of a bag either. But a part that only reads is a question, so the paused shard prepares
`rd` of each stored value and releases it. It learns that a value differs, and not what it is.

## A consistent backup

| option | why not |
|---|---|
| Dump each building, then check that no cross-building commit came between | A busy campus never passes. |
| Repair from `Prepared` and `Delivery` records | A home forgets a settled commit, so one image can show it while an earlier one has no trace. |
| **Close each shard to foreign branches, drain, dump, and check the gates** | Chosen. It is one condition on a path that already refused branches. Safety transactions pass, and void the backup. [A cut](../../mended-bugs/backups-and-recovery/no-backup-on-a-bad-day.md) has since replaced it. |

## Replacing a device

A `unit` column in `devices.csv` would let a stale folder or a rollback readmit the old unit, so the catalog keeps the count.
New keys alone are not enough: the downlink key is shared, so a unit with the same address would go on obeying. For the
same reason a backup carries addresses, since an empty catalog would number the devices differently.

## Wrong guesses

- That "rejoin", as the reply to a pong, would be heard. One simulated device answered pings for 45 s and never took it.
  It now travels with the next ping.
- That a question could be sent again under its number when a session opened. The new roster's floor was above it, the
  gateway dropped it, and every device showed as unheard.
- That a building's image could be 24 MiB. On the demo, 500,000 tuples (21 MB) did load, but neither that restore nor the
  next backup was answered in time, and the shard went through some thirty elections. A limit of 100,000 tuples stood
  in for a while, and still cost eight terms for a restore, a resume and two backups.

## Store bags in pages

A bag may hold 2,000,000 tuples, so that limit refused a backup of a store that the cluster had accepted.

| option | why not |
|---|---|
| Lower the bag's limit to 100,000 | It takes a feature away, and many bags together pass any such limit. |
| Copy the Raft snapshot | It is not cut at the gates' moment, lacks what `then` owes, and ties the file to the state's format. |
| The client fetches the pages and writes the file | Four more paths in the API, and no check of the whole before a restore begins. |
| **The leader freezes a list of its tuples with the image, and the answering node fetches 128 KiB pages into a temporary file** | Chosen. Tuples never change, so freezing copies only pointers, and the gates are closed no longer than before. |

A restore logs the pages first and the rest last. The other order would have let the paused leader see empty bags, and so
end the matches that the backup says have fired. The count of pages that are loaded is in the pause, so that half a restore
can be neither resumed nor saved, through failovers and further pauses.

With 2,000,000 tuples on three coordinators of a busy machine, three backups took 11 to 13 s and two restores 30 s each, with
no election. A store four times the size would have passed the 120 s after which the server closes a silent connection, so
it now sends an interim response every 10 s.

**Temporary files.** A killed `rouse backup` left its part file. One fixed name would still pile up under dated backups, and a
process id in the name means nothing on a shared folder. So the writer locks its file, and each backup deletes those that it can
lock. Closing any handle ends a POSIX lock, which is why the client writes to an open channel. A coordinator unlinks its files
as soon as they are open.

## Figures

In simulation, `generate campus-peak --cells 10 --load 0.3` (1,334 devices, one run): the backup was 21 KB and took 2 ms,
440 devices were compared within 2 s, and all had joined again within 15 s of the resume (1,300 within 10 s).

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Backups

```sh
rouse backup campus.backup
rouse restore campus.backup --yes    # --yes, since the cluster has a site
rouse resume --yes                   # without it, stops if some device differs
```

| a backup holds | it does not hold |
|---|---|
| the site's files, every store bag, and the audit | earlier versions, the history and the trends |
| each device's readings, actuators, slots, holds, health, unit and address, the units that have left the site, and the last commands of outputs that have | events, and holds of a minute or less |
| which rules have fired for their present match, which rest under `at most every` and which are disabled; the bag `clock` | the timers of `when for` |
| open alarms that `alarm` lines raised, and the answers for keys, also of buildings that have left the site | |
| which certificates have ended, and whether the first token has | tokens, certificates and cell secrets |

In a cluster that no longer knows a key, a device's part that was pending at the backup shows `dropped`, with no alarm: nothing can tell whether
it was carried out. The device is given the saved values at `resume` all the same.
A timed hold or a `disable` goes on from the restore for the time that it had left at the backup. The time for which a backup has lain counts towards an `at most every`, and a restore ends no
rest that the cluster already has. Empty coordinators take the time since the backup for an outage, so a daily moment in it fires late or is `missed`.
A backup of release 0.2.0 or before lacks the clock and the rests, and also
timed holds, disabled rules, alarms, health, answers and revocations. `restore` says so, and you can make them good before `resume`. A device whose health the backup lacks has no tuple in `health` until it has been
judged after `resume`. Meanwhile a rule waits if that could change what its `when` lines say, and `rouse why` tells of it. Its match is blocked or missed as usual, but one that is there from the start gets 15 s before it is `blocked`. A dead device with no wake-up receiver is judged only when its heartbeat is overdue, which can take over 12 minutes; making it `out_of_service` ends the wait. An action's or a client's line on `health` does not wait.

**Every commit is in it wholly or not at all.** Each building is saved at one moment, which follows every commit answered
before the command began. A part that is still pending, waits after `then`, or is on its way from another building is saved as done.
No transaction waits for a backup, or can spoil it. A failover, an `apply` or another backup can, and the command then tries again for 30 s.

The file is a run of `BackupPiece` of `plumbing/messages/src/main/proto/mending.proto` in gzip, with a format number, and is not
encrypted. A damaged file changes nothing. Until it is whole it is `.backupN.part` in the same folder; Ctrl-C and SIGTERM delete
that, and the next backup there deletes what `kill -9` or a power cut left. Store bags travel in pages, so a full bag is no obstacle. The file passes through
the temporary folder of the coordinator that answers, and may take 8 GiB, of which the site and its devices may take 256 MiB
before packing. `restore` refuses a backup that the heap of that coordinator could not hold, and changes nothing. On three coordinators of a busy machine, a bag of 2,000,000 tuples made a file of 11.6 MB in 11 to 13 s and
was restored in 30 s, with no change of leader.

`restore` starts a new epoch in each building, puts the site and the bags in force, and compares them with the devices.
A disable that would stop an `apply` of its site stops it too, before anything is paused. If it fails halfway, run it again: a building that has been told of the restore, and lacks any of it, refuses to resume or to be backed up. To replace a lost cluster, start empty coordinators with the old
credentials, restore **before any `apply`**, and restart the gateways. Wipe any device that was added, moved or replaced
after the backup, since its address is lost, and `replace` it again if need be. A backup of release 0.2.0 or before does not know the devices that had left the site, so wipe those too before you put them back.
A building or device that the backup lacks leaves the site, as with `apply --abandon-holds`: it is not compared, and its outputs stay as they are, even under a hold.

Empty coordinators know only the first token. If that was revoked before the backup, `restore` refuses it and changes nothing: make
another admin token and restore with that, which revokes the first again. Revoke again whatever was revoked after the backup.
A restore under new credentials ends none of their certificates.
`restore` also refuses a coordinator whose clock differs by over a minute from that of the machine you run it on.

### A new epoch

A shard needs one when its log may have lost its end. A restore and a forced recovery
start one by themselves. For a shard that has halted, or whose members all came back with old disks, start one by hand.
With old disks, do that before the gateways start.

```sh
rouse pause b01 --why "disks restored from Monday"
rouse compare b01                    # asks the devices afresh
rouse resume b01 --yes
```

A paused building takes no transaction and **fires no rule, not even a `safety` rule**. What it committed before the pause
still reaches its devices, and `compare` waits for that. Steps after a `then` wait for `resume`. Its bags can be read, and show what they held when it began.
No sample changes a bag meanwhile, nor does silence change `health`, and `resume` drops the devices' events. A device that loses one which it could not report raises `overflow`. A rule that matches on what a device says is still recorded as `missed`, and a `safety` rule raises its alarms. A sensor that was not heard reports its readings once it has joined again, unless it loses power just then. The pause is an alarm, and lasts through failovers.

| `compare` finds | meaning |
|---|---|
| `differs` | The actuator or slot lacks the value shown. The radio cannot tell what it has instead. |
| `held` | The output has other holds than the store: it has one that resuming would end, or lacks one that resuming would give it. |
| `blank` | The device has lost its memory. |
| `unheard` | It has not answered in 10 s, plus four wake periods if it hears no wake calls. |
| `refuses` | It is faulty, in manual override or out of battery allowance. |

A slot's further tuples are not compared. A `momentary` point also agrees if it is at rest, and any hold on it of over a minute is `held`, since resuming ends that. `resume` compares afresh, and stops at any finding unless
given `--yes`. Then every device joins again: it takes the store's values, in an order that keeps the interlocks, reads its sensors afresh,
and drops its events and its holds of a minute or less. To keep a rule from firing until its bags are put right, `disable` it first. A commit
across buildings that a forced shard has lost stays in the other buildings; their `history` shows it.

The epoch is the leader's clock, in seconds since 2020, so **that clock must be right**. A restore also passes the clock of the coordinator that answers, and
every number that the backup has used. So if the lost cluster began an epoch while its clocks were ahead, the new epoch is ahead too, and goes on growing
with the clock. Each counter jumps to a floor
that follows from it, and so passes even those of a cluster that has left no trace:

| counter | floor | holds while it grows by less than |
|---|---|---|
| a cell's epoch | the epoch | 1 a second |
| a device's part numbers, and so its tuple ids | 64 times the epoch | 64 a second |
| the term in transaction ids, store tuple ids and tokens | a quarter of the epoch | 1 in 4 s |
| an alarm's id, after a restore or a forced recovery | the epoch | 1 a second |
| a device's incarnation | the epoch in hours, and above any that it is heard with | 1 an hour, or it still has its memory |

The rates are averages since the epoch before. A part's number then takes five bytes on the radio, in place of one to three.

**Gateways remember too.** Each keeps the highest cell epoch, term and part number that it has been given, in the file `epochs` under its `--data` folder. A cell's epoch always passes that. So do a building's terms and part numbers,
from the start of a new epoch until the cell's devices have joined it; the audit trail then shows `pass`. Any backup can therefore be restored after any other, on a clock that was up to ten years ahead. If every gateway's disk is lost as well
and a clock was ever ahead, restore the newest backup, and cut the power of any device that stays `silent`.

In a cluster that replaces a lost one, a building that is added later also begins in a new epoch, as the lost cluster may have had one of its name.
