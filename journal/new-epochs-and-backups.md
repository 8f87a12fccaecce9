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
| **Close each shard to foreign branches, drain, dump, and check the gates** | Chosen. It is one condition on a path that already refused branches. Safety transactions pass, and void the backup. [A cut](bug-no-backup-on-a-bad-day.md) has since replaced it. |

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
