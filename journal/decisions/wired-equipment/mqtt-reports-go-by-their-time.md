# Reports over MQTT go by their time

## The problem

`DeviceReports` guessed a message's order, age and author from counters and from the message before it. Four known bugs came from that: resent-mqtt-reports-stop-a-rule,
mqtt-backlog-passes-for-fresh, early-backlog-is-dated-late and mqtt-echo-passes-for-a-report. Four more came from what real bridges do, which the simulated one did not:
zigbee-vacancy-is-a-fault, zigbee-same-command-blocks-a-valve, mqtt-command-to-nobody-is-not-repeated and mqtt-unread-settings-pass-for-safe.

## Order and age

The newest time wins, a report is as old as its time, and a digest of the last 1,024 messages makes a resent one change nothing. The counters' branches are gone.

A prompt report with a counter and a late one are the same bytes. One must be acted on, and the other must not be vouched for.

| option | why not, or why |
|---|---|
| Date it on arrival, and warn | That is the bug. |
| Distrust the first report after a silence | A backlog of two defeats it, and it would drop a leak. |
| Refuse a counter in `check` | `check` sees only a field's name, and every LoRaWAN site that followed the manual would need an edit. |
| **Use the `time` or `received_at` beside a counter, and show `fault` without one** | ChirpStack and The Things Stack send those, so their sites need no edit. Any other site can write `none`, which says that nothing is late. |

So a mock that sends only a counter now stops in its set-up. Two cases in `checks/bugs` did, and now send ChirpStack's `time` too.

- **A clock that is ahead.** Refusing its stamps would stop every leak rule over 3 s of drift. They count from the second on, and ages allow for the greatest lead seen.
- **An older message that is new** is either held up or from a clock that was set back. It still ends the readings that it contradicts. Letting a repeat of the newest message restore them was passed over: after a clock is set back, that would bring back "dry".
- **One stamp, several messages.** Zigbee2MQTT publishes a vacancy under the motion's `last_seen`. It counts, dated on arrival, and is no sign of life. With stamps in whole seconds, "open, closed, open" has two equal messages, so repeats are taken in order for 2 s.

## Echoes

An echo under the stamp of a lost report is byte for byte an obeying device's report.

| option | why not, or why |
|---|---|
| Count only reports made over 2 s after the command | A quick device that reports only changes would never confirm, and a kept echo still passes. |
| A declaration for every actuator | Zigbee2MQTT publishes its settings, and an uplink topic has no echoes. |
| **A declaration, `mqtt_verbatim`, only for other bridges** | Both choices are dangerous there. A stored site without it shows `fault`. |

Settings that have not come are taken for Zigbee2MQTT's defaults. Its source shows that a group's echo reaches only `state`, `brightness` and `color…`, so only those fields of a possible member are refused.
One condition is left: a field that somebody else commands, mapped as a sensor of an `optimistic` device, may show a command once the device has acknowledged it.

## Commands

- Each command to a Zigbee device is followed by a `/get`. Taking the acknowledgement for a confirmation was passed over, since a heartbeat looks the same. A device that cannot be read stays `overdue` until it reports.
- A command that the broker gave to nobody is repeated. Any logger on `#` hides that answer, so Zigbee2MQTT's `bridge/state` and `bridge/info` bring a repeat too.
- mqtt-put-is-never-applied: a valve took one command at each wake and made three reports of each, so repeats piled up. They now wait for 1, 2 and then 4 reports. Counting reports suits a valve of 10 s and one of 15 minutes alike, which a doubling timer does not.

## A backlog from before a start

Sample dates never go back, and a start, a join and a reconnection are samples.

| option | why not, or why |
|---|---|
| Stay `silent` after a reconnection until a report | Every restart of the broker would silence each sensor for hours. |
| Use `may_be_older_ms` | It is a doubt, which the leader overwrites. Both ends of a short excursion would be in doubt, so it would raise an alarm. |
| **An exact `made_earlier_ms` on the sample** | Limit alarms subtract it, from cluster version 6. Rules and trends still see a gap, which is true of what they watched. |

Until two reports over 4 s apart have taken equally long, a slow clock cannot be told from a backlog. It is taken for a backlog, so an alarm may come early and never late.
Reports now wait for a join, where they were dropped.

## What went wrong on the way

Making reports wait for the join moved the timing of `aSafetyRuleCommitsOnADeviceThatFloods`, and it failed. It had passed by luck: a vote was judged only after a reading,
and by then the next report was waiting. A trace showed four prepares in 16 s with no vote. A vote is now also judged at the moment that the last waiting report is taken.

Seed 128 of the new `soak --mqtt` never applied a put. The first digest added a point's number to a value's first letter, so a position of 25 passed for a repeat of a temperature of 15.

## Tests

`MqttPortTest`, `MqttDevicesTest`, `LateReportsTest`, and the planted bugs `mqtt-devices/`. The bridges of `soak --mqtt` now acknowledge, report only changes, answer `/get`, go away, hold their messages and send them again.
