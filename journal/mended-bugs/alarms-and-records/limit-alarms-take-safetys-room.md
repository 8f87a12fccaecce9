# Limit alarms took the room of `safety`'s alarms

**Found by** a trial of 0.5.0 on real processes.

**Showed.** With 3,000 limit alarms open, a smoke rule's alarm became "more alarms were raised than the building can keep", with no room named.

**Cause.** Each kind compared the number of all open alarms with its own limit, and limit alarms have none.

**Fix.** `safety`, whether a rule or a request, counts only alarms of `alarm` lines. Rouse's own kinds and `error` count only their like, and the first of a kind about a subject always keeps its words.

**Cost.** A full building scans its alarms at each new one.

**Tests.** `AlarmRoomTest`.
