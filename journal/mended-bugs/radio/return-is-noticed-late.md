# A device that came back from a jam was sought in its windows, and not called

A routine probe of a silent device waits for its window, where it costs nothing, and every third period is swept. Two seeds of `soak --plant` showed two faults of that.
Both were traced by printing the gateway's calls and frames for the device.

| Seed | Showed | Cause | Fix |
|---|---|---|---|
| 413900925 | `applied` showed 5.27 s after a jam had ended. | A doubtful device yields for a second after each frame, and meanwhile counts as only probed. Each frame of a sweep began that second anew, so no call asked for the acknowledgement until the window came. With a period of 8 s it took 8.4 s. | A device whose acknowledgement is overdue is called. The pace of calls is as before. |
| 413001648 | A damper counted as silent for 10.8 s after a jam. | It had restarted while the backup served its cell. Its own gateway came back with the old phase, and aimed 1.1 s beside each window. | A roster that shows samples which this gateway never heard makes it forget the phase. |

The earlier guess for the second, that paced tries miss two windows, was wrong: each window was tried, in the wrong place.

**Left as it is.** A device with no wake-up receiver keeps its phase at such a roster. It loses it once it is silent, and forgetting sooner would cost a sweep for each sensor at every return of a gateway.
By reading, it can so count as silent though it is healthy, which [the sweep before the release](../../runs/sweep-before-the-release.md#a-second-sweep) also notes.

**Tests.** `PlantSeedsTest.aCommandShowsAsAppliedSoonAfterAJamThatHidItsAcknowledgement`, both of whose cases fail on the old build, and `aDeviceThatRestartedUnderTheBackupIsSoonFoundAfterAJam`, where one of five does.
Ten cases of the first with a period of 5 s all passed there, since a sweep has to begin inside that second.
