# A failover and a wipe hid a miss

**Found by** soak seed 86014726, under `no-silent-miss`. It was listed as failover-and-wipe-hide-a-miss.

**Showed.** A `safety` match was still unserved through a change of leader and a wipe of its sensor, and ended unseen. The rule committed for the next match, with no `may_have_missed`.

**Cause.** The new leader dated the match by its takeover, which was after the sensor had last been heard. `MissRecorder.judgeWhatCameBefore` found a negative length, and took the match for too short.

**Fix.** Without a timer no length is asked for. With one, the match's beginning is in the log.

**Test.** `UnseenReadingsTest#anUnservedMatchThatEndsUnseenAfterAFailoverIsOnRecord`. The seed passes.
