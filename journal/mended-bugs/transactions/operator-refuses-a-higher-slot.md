# An operator's command refused a hold that outranks it

**Showed.** With `bacnet_slots` of `13 12 11 10 3`, `rouse check` said that Rouse can outrank an operator. An operator's value in slot 8 still made a new `safety` hold end `nok`.

**Cause.** An override was one bit for the whole device. The shard refused on that bit without asking, and so did the voter.

**Fix.** Commands and other writers have ranks (`ReadbackCheck.rank`). A part gets past an override if its weakest command outranks every other writer on the device. A flag such as `out-of-service` is above all ranks.
The shard leaves that to the gateway, which alone has fresh priority arrays. A minimum on time is a rank too, that of slot 6.

**What the vote alone would not have mended.** A gateway carries out one part at a time. A part that the operator holds up stays pending, and so does the release of the first `safety` hold, since the output then shows the operator's value.
The second fire would have waited behind either. So a part that outranks the other writers overtakes the lines that they hold up, and is acknowledged before them.

| option | why not |
|---|---|
| Judge each point by itself | With the usual slots, a pump could be started behind a valve that an operator has shut. |
| Call the release applied once its slot is empty | A `then` after it, and an interlock, would take the output to stand at Rouse's value. |
| Log the other writer's slot, and judge in the shard | One more logged field, which is up to a second old. The gateway has to judge anyway. |

**Cost.** A refusal by an overridden controller takes a reading, where the shard answered at once.

**Two races that the first fix left.** The soak met the second once in 2,500 seeds, and the first was found by reading.

- Two lesser parts were both voted before the override. The second could not begin, and nothing passed it, since the priority array takes parts in order. Now it goes into the array at once, and its lines wait behind the first part's (`OpenLines`).
  Letting them replace the earlier lines at the same points would have started a pump behind a valve that the operator holds shut. A restarted gateway knows only each point's last line, so there the earlier parts wait for a later one that is held up.
- A foreign write to the very slot that Rouse has written and not yet read back looks like a controller that did not keep the value. Now the value counts as another writer's from the moment that a command to a higher slot is asked.
  Counting it so always would keep a hold that a controller merely caps from ever ending. Once it has been outranked, such a hold does stay, under an `override` alarm, until the device is handed back.
  At first any value that was not kept was given up so. Seed 855 of the soak then had Rouse's own older value, which an ignored write had left, pass for an operator's.

**Tests.** `OutrankingTest` has the races, which the soak no longer excuses. `BacnetPlantTest` tries every level against every slot under six maps. `rouse soak --bacnet` draws maps, and its check `higher-slot-is-served` wants a cause for every refusal.
