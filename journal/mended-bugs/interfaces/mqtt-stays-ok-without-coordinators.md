# The MQTT bridge left devices `ok` while every coordinator was down

**Found by** a reading of the bridge during an independent test of the connectors.

**How it showed.** `rouse/status` went `stale`, but each device's retained reading kept the health `ok`. With one building leaderless it became `unknown`.

**Cause.** The bridge marked a building's readings only after the cluster had answered that the building had no leader.

**Fix.** When the cluster gives no answer, all readings become `unknown`. A refusal counts as one of the five failed checks.

**Cost.** One message for each device when the cluster is lost, and one when it returns.

**Test.** The case `mqtt-stays-ok-without-coordinators`.
