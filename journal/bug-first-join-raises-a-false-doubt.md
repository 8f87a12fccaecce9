# A device's first join can raise a false "may have missed"

**Open.** `FirstJoinDoubtTest` shows it with seed 10103773.

**Showed.** Soak seeds 10100873, 10101802, 10102133, 10103773, 10103815, 10104160, 10114277 and 10114697 fail `honest-doubt`. In each, a rule on two devices gets "it may have missed a match" within 1 s of one device's first join, or of its reboot in 10100873. That rule is a `safety` rule, so the record calls a person. Seven rules have an `rd` or `get` on the device that is named and a `none` on the other. The rule of 10114277 has two `rd` lines, one on an actuator, and may have another cause.

**The likely cause**, from reading the code and not confirmed by a trace. A first join counts as a gap. `MissRecorder.mayHaveFittedInItsGap` asks whether the other lines held in that gap. A bag is empty until its device's first reading, so a `none` on it seems to have held until then. The record names only the device with the gap, though the other was unheard too.

**Tried.** A draft let no line hold whose device had yet to join, and knew such a device by its having had one gap. It failed, because gap counts differ between replicas.

**Not tried.** Mark the time before a first reading in the logged step. Or name the other device as unheard too, which leaves the alarm. Dropping the doubt wherever the other line was unobserved is not safe: it would hide a real miss after a power cut of both devices.

`OpenSeedsTest` plays more seeds. Seed 61400947 has the same shape. In 61400612 the other line takes a tuple of another building.
