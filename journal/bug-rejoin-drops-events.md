# A device that joins again drops its events

**Found by.** A reading of the manual against the promises.

**What goes wrong.** A resume, or an edit of a device's points or keys, drops its untaken events and brief holds.

**Fix.** None: it is open.
`RestoredDevicesTest.anEventThatNobodyHasTakenOutlastsAPause` is expected to fail.
