# Devices over MQTT

## The problem

The wireless sensors and valves that a hospital can buy come through Zigbee2MQTT or a LoRaWAN server. They cannot be asked, locked or recalled.
Zigbee2MQTT passed a set of 99 °C to a valve whose limit is 35, queued a command for a sleeping device without a word, and by default publishes each command as the device's state.

## Where they stand

They are a third `Port` under `equipment/proxy`. A reading gives the last reports, and no answer once those are too old, so locks, leases, overrides and silence needed no new code.
One thing did. Modbus's `FEEDBACK` calls a write an override if it has not shown in 10 s, and never repeats it. The new `REPORTED` keeps it owed until it shows.

## Telling a report from an echo

| option | why not, or why |
|---|---|
| Ignore what comes soon after a command | A mains device reports as fast as a bridge echoes, and Zigbee2MQTT echoes only when a queued command has been delivered. |
| Wait for a second message with the value | Zigbee2MQTT keeps the echoed value in all its later messages. An honest device may send only one. |
| Tell people to turn the echo off | The default would give a wrong answer. |
| **A stamp that only the device advances** | Chosen. It also keeps a dead sensor dead when its bridge restarts and repeats its state. |

The stamp alone left three holes, each closed by itself and each with a planted bug.

- The next real report carries the kept echo under a new stamp. So a value that first appeared in an echo with the whole state is not believed until another has been seen.
- A gateway that was down missed the echo. So Zigbee2MQTT's own settings are read, and an optimistic device is refused before any commit. Another bridge that keeps echoes and misses this check is a stated limit.
- A report is lost with a connection, and the echo's stamp looks new. So no stamp is compared across a gap. That costs a LoRaWAN actuator one more uplink after each restart.

Taking the first stamp from a retained message would save that uplink, but the retained one need not be the last. The forms of the bridges' messages come from their source and their users' logs. No real bridge has been run against this code.

## Repeating a command

A doubling timer from 5 s would queue eight copies for a valve that wakes every 15 minutes and takes one at each wake, which holds up its next command for two hours.
So a command is repeated only after a report or a break. The cost is that a lost command waits for the device's next report.

## Saying so

`without votes` is a word of the transaction, like `across sites`. A column of the device would have given consent for authors who never saw it.
Only a change of another bag needs it, since a read cannot be left half done. A rule is checked with its site, so the words do not reach its shard.

## Measured

One gateway hosted 1,000 valves through Mosquitto on loopback, with the broker, a coordinator and the publisher on the same four cores of a busy machine. This is one run.
The time is that of `rouse txn --wait` on one valve, with the start of its JVM, twelve times, while another valve flooded.

| flood, messages a second | median, s | worst, s | gateway, cores |
|---|---|---|---|
| none | 0.60 | 0.72 | 0.03 when idle |
| 20,000 | 0.60 | 0.73 | 0.24 |
| 146,000 | 0.60 | 0.65 | 0.47 |

At first only 679 of the 1,000 joined. The guess was that subscribing one topic at a time was slow, but batches of 50 gave 811, and were taken out again.
The new gateway took 9 s to start and host them all, and the trial had published too early.

An 0.3.0 coordinator takes such a row for a radio device with empty cells, so `rouse apply` puts the true reason in place of its refusal.

Release 0.5.0 replaced the guessing at echoes and counters, and its tests, with [another design](mqtt-reports-go-by-their-time.md).
