# Values that go to actuators

## The problem
A variable that two lines use was locked at its very value, so any new sample withdrew the vote. Blinds that follow a light sensor
committed 4 firings of 10, and a fan that follows the highest of 100 zones committed 1.

## Options
Only the last was built.

| option | why not, or why |
|---|---|
| Lock the pattern, and let the device publish new readings | The commit would use a value that the device no longer showed, and perhaps never had locked. |
| Keep the lock on the value, and have the shard ignore a withdrawal | A withdrawal does not say whether a fault caused it. And among 100 restless sensors some always change between binding and locking, so the round would still start again for ever. |
| **The device pins whatever it has, and the actions are bound after those votes** | No sample can race the lock, and the value is one that a device vouches for at the decision. |

The price is one more trip on the radio, unless the sensor's vote came with its report. The actions are rehearsed first, so a dead actuator does
not have the sensors woken every second. With seed 31337, `highest-zone` then committed 11 of 11 attempts and `daylight` 10 of 10, with
values at most 1.02 s behind.

## A wrong guess
A sensor that had answered a wake call held back a new sample for that lock, and the pinning prepare then kept the old reading while its
vote named the new one. `valid-at-decision` caught it once in 1,100 reads. The device now publishes what the ready lock held back, and pins that.

## What it does not do
A pinned vote cannot be renewed once a newer reading is held back, because nothing safely dates that reading: its frame may have been
seconds on the way. So the actuators must vote within 1.8 s of the sensor, or the round starts again.
