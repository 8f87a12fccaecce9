# A device with unfinished business fell silent

**How it showed.** With radio loss alone a sensor stayed locked for 500 s, or kept a reading to itself for over half an hour.

**Cause.** A device that is told to rest after its vote does not while it has an unlogged sample, and `RetransmitTimer.spoke` then set no time to speak again.
A first fix set one for a device that waits with a lock. A device whose lock had ended by then still had none.

**Fix.** After every turn and every frame, a device that has any unfinished business and no timer sets one (`RetransmitTimer.keepATimer`). It needs the new firmware.

**Cost.** None measured.

**Test.** `ListeningTest.whateverItHearsAndWheneverADeviceWithUnfinishedBusinessSpeaksAgain` plays 400 random sequences of samples, prepares, releases, rests and calls.

The firmware also checks, each time that it goes to rest, that a lock or an unlogged sample has a timer, and throws if not. So every seed of the simulation asserts it.
