# A broker that refused for 4 s was left with no alarms, and no word of a lost outcome

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** Mosquitto's access list forbade writing for 4 s. Afterwards `rouse/alarms` listed no alarm, even a new one, an outcome was neither published nor reported as missed, and a removed device kept its message.

| cause | fix |
|---|---|
| Each refusal of the list was taken for a limit on size, and halved it, down to nothing, for ten minutes. | If an empty list is refused too, it starts over. When a shorter list is taken, the whole is tried once more before the limit is believed. |
| The notice of a refused outcome was refused too, and dropped. | Notices are added up for each building, and repeated each second until one is taken. |
| A refused deletion counted as done. | It is repeated every 10 s. |

A second tester found that the first version could still believe in a limit: a whole list that was taken after a refusal used up the second try of the next refusal (`mqtt-second-refusal-cuts-the-alarm-list`). Only a shortened list begins that try now.

**Cost.** A broker with a limit on size refuses each too long list twice as often.

**Test.** `PassingRefusalTest`.
