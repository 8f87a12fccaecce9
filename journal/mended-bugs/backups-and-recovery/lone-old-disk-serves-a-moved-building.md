# A site's only coordinator served from an old disk when it heard nobody

**Showed.** lone-old-disk-serves-a-moved-building: a building with no gateway moved from its site to the data centres, where its only token was taken. The site's machine was put back from an earlier image
with its line down, and gave the token out again. When the line returned that commit was gone.

**Cause.** Silence passed for consent. After 4.5 s with no word against its disk, the coordinator led. That had been listed as a limit, since an honest start looks the same. It does, but waiting is safe in both runs.

**Fix.** It leads only on word *for* its disk, and the 4.5 s are gone.

| witness | why it counts |
|---|---|
| The catalog's leader, or most coordinators | A move begins only once most coordinators have it on disk. The second form keeps restarts going while the catalog has no leader. |
| A gateway whose kept directory gives the building to this node alone | It now says so twice a second, where it used to speak only against. |
| A gateway of another building on this node, whose directory is no newer than the disk's | A move raises the version, which that gateway would have had from this very node. So a building of store bags starts beside one with devices. |
| `rouse vouch` | It is logged in the building's audit, and holds for one life of the process. It is refused against a gateway's word, which takes a forced recovery. |

**The trap.** A gateway with an empty disk gets its directory from the old disk, and would then agree with it, even in later boots. So a directory is marked `unvouched` while any lone building of its sender lacks a witness,
and is sent again unmarked afterwards. Withholding it would have been simpler, but would stop a vouched building's gateway while another building waits.

| passed over | why |
|---|---|
| A flag on `rouse coordinator` | It would stay in the unit file, and names nobody. |
| Asking the devices | They know nothing of a move: a shard keeps its terms and numbers when its members change. |
| Believing only a gateway that has the disk's very version | Versions rise with every token and sign-in. A power cut just after one would leave an honest clinic waiting. |
| Holding a move until the building's gateways have it on disk | It would close the case below, but a dead gateway would then keep a building from leaving a failing site. |

**What is left.** A gateway that was off throughout the move, or was restored with the coordinator, agrees with the old disk. That takes two outdated disks and a dead line at once. A better witness still makes the node resign.
A gateway of 0.4.1 does not speak for a disk, so until it is upgraded its site needs the line or an operator.

**Tests.** `GatewayAsWitnessTest`, `EarlierDiskTest`, `DirectoryMemoryTest`. Two earlier tests demanded a start with no witness at all, and now have a gateway that agrees. `soak --sites` has real gateways and a clinic.
