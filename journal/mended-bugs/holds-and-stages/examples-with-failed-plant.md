# The examples left plant unsafe when a device failed

Each hospital example's tests now break each of its devices. These were wrong.

| Example | What was wrong | Fix |
|---|---|---|
| `lab-purge` | A fan that failed during a purge vetoed the rule that shut the dampers. | They open on proof of airflow, and are released `if able` when that or the fan is lost. |
| `lab-tracking` | The exhaust and the supply could veto each other, which left the lab positive. | Both say `if able`, and a failed exhaust counts as shut. |
| `pump-and-valve` | A dead valve kept the pump running. | The valve's line says `if able`. |
| `occupancy` | A badge waited for a failed latch or sign, and opened the door later. | It is discarded unless the latch is well, and the sign has rules of its own. |
| `smoke-control` | One dead damper kept the floor in smoke mode. | The commands and releases say `if able`. |
| `smoke-control` | The relief stayed open with a failed extract fan, and the supply dampers with a failed supply fan. | Each fan has an air switch. A failed fan is stopped and its dampers are shut, with an alarm, until a person presses `restart`. A new fire also tries the extract fan again. |
| `wired-fan`, `bacnet-fan` | A fan that failed during a purge vetoed `settle`, so the dampers stayed at 100. | After 30 s without the fan they are held at 20, until it returns. |

No other example commands a damper's position together with a fan.

## When a smoke fan has failed

| Option | Verdict |
|---|---|
| Leave the relief open, so that smoke leaves by itself | It was so at first. It suits a vent to the open air, but a duct with no fan joins the floors. |
| Shut it whenever the fan's health is not `ok` | A lost radio would end a working extraction, with the fan running against a shut damper. A broken belt would go unseen. |
| Go by the air switch alone | A dead switch would stop a healthy fan, or hide a dead one. |
| **Go by both** | Chosen. A fan has failed if it reports a fault, if its switch shows no air, or if it is silent, in hand or out of service and no air is proven. |
| Restart by itself when the health returns | A fan with a broken belt is `ok`, so it would cycle. |

No fire engineer has read these rules. Nine tests in `smoke-control.test` and four in each `lab.test` show the last two mends.
