# A rule keeps ending with `budget` long after the last fault

**Open.** Six soak seeds fail `held-back` in 0.4.0. They have more than one cause. Waste is in days of the device's allowance, as
the shard had priced it late in each run. A breaker opens at 0.04.

| Seeds | What the breaker saw | Reading |
|---|---|---|
| 61400909, 61400957 | Waste stays at 0.04, and probes find a recovery. | The rule spans two buildings and lacks a tuple. Its attempts first end with `nok` for that tuple, and then with `budget` for a device. |
| 10113951 | Waste stays at 0.04 to 0.05, and probes find a recovery. | Untraced. |
| 10112029 | Waste stays at 0.14, the end of the reserve. | The rule had lacked a token too. Not traced further. |
| 10403127 | Waste stays at 0.04, and probes find the culprit ailing. | Untraced. |
| 10108042 | Not looked at. | Untraced. |

`HeldBackRulesTest` has a case like the first. A rule waits for a tuple of another building, and after 40 s its attempts blame
its sensor's battery, which has spent 0.015 of a day by its meter at the end. It commits 50 ms after the tuple is back, so there
the harm is a wrong reason. `OpenSeedsTest` plays the six seeds.
