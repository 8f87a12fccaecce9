# A bridge's backlog hides an excursion

This bug is open.

**Found by** an independent test of devices over MQTT.

**How it shows.** A fridge is too warm for 20 s while its bridge's line is down. The bridge then delivers three reports, each with its time.
A limit alarm with a delay of 10 s is not raised. The trend lacks one of the readings, and shows no gap.

**Cause.** `MqttPort` answers each poll with the newest report, so a reading is dated when it arrives, and reports between two polls are merged.

**Why it is open.** Handing the reports over with their ages would pass the case, but not mend a real outage. A device's sample times never go back, and the
gateway numbers a heartbeat for it every 8 to 10 minutes, which no older reading can precede. Each answered poll also tells the shard that nothing has changed until now.
For a device over MQTT, both would have to be dated by its last report. A bridge whose clock is behind must then not shorten a `when for`, and a topic must keep more than eight messages.
None of that has been tried.

An `mqtt_max_age_s` below the limit's delay raises `silent` during such an outage.

**Test.** The case `mqtt-backlog-hides-an-excursion`.
