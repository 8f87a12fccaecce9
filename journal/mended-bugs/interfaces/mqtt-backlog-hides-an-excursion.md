# A bridge's backlog hides an excursion

**Found by** an independent test of devices over MQTT.

**How it shows.** A fridge is too warm for 20 s while its bridge's line is down. The bridge then delivers three reports, each with its time.
A limit alarm with a delay of 10 s is not raised. The trend lacks one of the readings, and shows no gap.

**Cause.** `MqttPort` answers each poll with the newest report, so a reading is dated when it arrives, and reports between two polls are merged.

**Fix.** The port queues every report of a sensor, and `SensorFeed` numbers them in order, each at its own time, as the log has room. That alone would not mend a real outage:

- Sample times never go back, and a heartbeat was numbered every 8 to 10 minutes. Where reports bear times, no heartbeat or reading is now dated after the last of them.
- A bridge whose clock is behind must shorten no delay. So a report counts as late only by what it took beyond the quickest one, and only if that is over 2 s.
- A topic kept eight messages. It now keeps 1,024, within 512 KiB. If it loses some, the trend shows a gap from the last sample.

Polls still tell the shard that a reading stands, as `mqtt_max_age_s` says. Dating them by the last report was passed over, since every delay would then wait for the device's next report.

**What cannot be known.** A counter has no time, so such a backlog is played in order but dated on arrival. A bridge whose clock is set back by 30 s sends what a line sends that has become 30 s slower.
Reports from before a start of the gateway, or before a change of the device's condition, are dated no earlier than that.

**Cost.** A `rd` of a sensor waits until the backlog has been numbered. A flood of changes reaches the log, within its gateway's share of samples, and is [merged beyond that](../holds-and-stages/restless-equipment-blocks-a-safety-rule.md).

**Tests.** `LateReportsTest`, and the case `mqtt-backlog-hides-an-excursion`.
