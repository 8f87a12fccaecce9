# An expired badge opened its door after a power cut

**Found** by an independent test on real processes. Badges that expire after 5 s opened their doors after 25 s.

**Cause.** The shard's clock missed the outage, and the reader keeps a locked event past its time. The release and the next prepare came in one frame, so the event passed from one lock to the next.

**Fix.** A device takes no new lock on an event whose time is up. The shard ages its events by the outage's length by the date, and expires them if the date has gone back. Expiring every
event at each outage was passed over: a restart of a lone coordinator would lose a call that may wait for an hour.

**Cost.** A date that jumps ahead in an outage expires events early. With a date that is set back by less than the outage, only the device's check is left: 0.4.0's firmware lacks it,
and a vote that was given in time may commit up to a deadline later.

**Tests.** `EventThroughOutageTest` for the shard, and `SamplesTest#anEventThatALockHasKeptPastItsTimeTakesNoOtherLock` for the device.
