# A device's first join can raise a false "may have missed"

**Found by** the seeded simulation.

**Showed.** Soak seeds 10100873, 10101802, 10102133, 10103773, 10103815, 10104160, 10114277 and 10114697 fail `honest-doubt`. In each, a rule on two devices gets "it may have missed a match" within 1 s of one device's first join, or of its reboot in 10100873. That rule is a `safety` rule, so the record calls a person. Seven rules have an `rd` or `get` on the device that is named and a `none` on the other. The rule of 10114277 has two `rd` lines, one on an actuator.

**Cause.** A first join counts as a gap. `MissRecorder.mayHaveFittedInItsGap` asks whether the other lines held in that gap. A bag is empty until its device's first reading, so a `none` on it seems to have held until then. The record names only the device with the gap, though the other was unheard too.

**Tried.** A draft let no line hold whose device had yet to join, and knew such a device by its having had one gap. It failed, because gap counts differ between replicas.

**Fix.** The time before a device's first reading is marked in the logged step, and no other line's gap raises a doubt about that time.
Dropping the doubt wherever the other line was unobserved would not be safe: it would hide a real miss after a power cut of both devices.

Seeds 61400947 and 10114277 had this cause. In the second, an actuator seemed to show its initial value before it had joined.
The doubt of 61400612 is true, and [its check was wrong](rooms-wrong-record.md).

**Cost.** One flag in the log, at cluster version 5.

**Tests.** `FirstJoinTest`, in one building and across two. `FirstJoinDoubtTest` and `OpenSeedsTest` play the seeds.
