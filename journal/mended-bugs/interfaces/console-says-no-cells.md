# The console took silence for emptiness, and cut the wrong end off its alarms

**Found by.** A check of the console of 0.3.0 under faults.

| showed | cause | fix |
|---|---|---|
| On a cut-off coordinator, Health said "The site has no cells." and "0 aborted of 0". | That page ignored `missing`, which the lists heed. | One function words every empty list. With no building answering, the counts and the chart say "unknown". |
| The banner lost its links to the other consoles. | A node gave no URL for one that it did not hear, and the page forgot what it had known. | A node that is cut off gives the last URLs that it knew, so a reload has them too. The page also keeps them. |
| After a change of leader, a commit across buildings was not found by its device in the other building. | Timelines end with their leader, and the page read only the history of the device's own building. A commit is in its home's. | It asks every building, three at a time, every 15 s, and names those that did not answer. |
| Past 200 alarms, the newest and a dead gateway were left off. | Raised alarms came first, oldest first. | It keeps those that stand for a building or cell, then the unacknowledged, then the newest. `rouse status` and MQTT cut their lists too, and now do the same. |

**Tests.** Four cases of `test_console_states`, in Chromium.
