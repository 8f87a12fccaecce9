# Small faults of the connectors

**Found by.** A tester of the clients and connectors, but for the last two rows, which a reading of the bridge found.

| showed | cause | fix | test |
|---|---|---|---|
| The console showed a hold at 12345678901234567.25 as 12345678901234568. | Only numbers in lists kept their digits. | So does a hold's value. | `test_console_states.py` |
| `rouse plan` said that wired equipment had to be installed again after an edit. | It was treated as a radio device. | It is left out of those two lists. | `ForecastTest` |
| The webhook was not told of an alarm that had an earlier one's id and count, as a forced recovery may give. | Only the count was compared. | So are the subject and the text. | `WebhookTest` |
| A reading stayed old on MQTT if it was logged late, just before the leader's date jumped ahead. | Its change was timed by the date. | It is timed by the steady clock. | `InspectionTest` |
| An order on MQTT with an empty key, or one of over 200 characters, got no answer. | The client library does not match an empty level with `+`, and the bridge dropped a long key. | Both are answered `invalid`. | `test_mqtt.py` |
| A reading that the broker refused, as for a quota, stayed old until it changed. | It counted as published. | It is published again every 10 s. | `UnconfirmedEventsTest` |
| A bridge that started before the first site did not say that it may have missed outcomes. | It noted the buildings once, at its start. | It notes them when its stream begins. | `test_mqtt.py` |

**Cost.** None was seen.

**No bug, by reading.** After a restore a leader starts afresh, and lists every device as changed, so MQTT's readings follow. Changes of members, tokens and certificates pass through `LateRequests` like every other order, so a paused coordinator does not replay them.
