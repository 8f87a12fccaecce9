# A device that joined again dropped its events

**Found by.** A reading of the manual against the promises.

**Showed.** An event with `expires_s: never` that nobody had taken was gone after a pause, with no word.

**Cause.** A device forgets everything when it joins a new epoch, and its snapshot had no events.

**Fix.** `compare` asks the device for each such event, since a lost commit may have taken it. If the device agrees, its snapshot gives them back under the same ids, so no rule sees a change. If not, or if nobody compared, or the firmware cannot take them, they go with the alarm `overflow`.
A part names an event by its sample's number, so the device passes over numbers that its kept events have.

| passed over | why |
|---|---|
| The device reports them again | They would be new events to a rule that only reads them, and to the trend. |
| The shard keeps them, and asks no vote | A `rd` must hold at the device. |
| Keep them through every join | Built first. `final-bags` holds that a wipe loses them, and failed 15 of 300 seeds. |

**Cost.** One question in `compare` for each such event, and revision 5 of the firmware.

**Not changed.** Events that expire end at a join, which loses their age, and so do brief holds. An event during a pause is `missed`, and a backup has none. `apply` refuses an edit that would lose lasting events, unless it is told to abandon them.

**Tests.** `RestoredDevicesTest.anEventThatNobodyHasTakenOutlastsAPauseAndIsTakenOnce` and `anEventThatALostCommitTookDoesNotComeBack`.

**Still open.** An independent test lost an event with an hour to live, and a `never` event that occurred during the pause. No rule read them, and no alarm was raised. The cases `rejoin-drops-events:expiring` and `:in-the-pause` are expected to fail. After a forced recovery, such events also vanished with no `missed` where a rule of another building takes them. A `never` event in a pause now raises `overflow`, as `RestoredDevicesTest.aLastingEventThatOccursInAPauseIsNotLostInSilence` shows, but it is still lost.

**Mended in 0.5.0.** Every event that a join or a pause drops [raises `overflow`](../radio/wipe-drops-logged-events.md), whatever its expiry. The two cases demanded that such an event could still be taken. They now demand that it is gone and that an alarm names its device, and the plain case that there is no such alarm.

**Mended after 0.5.0.** An event that never expires and occurs in a pause goes into its bag, and is [kept like any other](../../decisions/replication/events-through-an-epoch.md). So is one that nobody has compared, and one whose device differs in something else. `compare` lists each as `waiting`, so `resume` needs `--yes`. The trend lacks an event of the pause, whose time it shows as a gap. `RestoredDevicesTest.aLastingEventThatOccursInAPauseIsKeptAndTakenOnce` and the case `:in-the-pause` now demand that it is taken once, with no alarm.
