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

## Actuators that take over 2 s

A pinned vote cannot be renewed once a newer reading is held back. So at first the actuators had to vote within 1.8 s of the sensor, or
the round started again. A hundred far blinds never committed, and that was 15 of the 36 failures in 500 rough seeds.

| option | why not, or why |
|---|---|
| Date the held-back reading, and renew the pin up to that moment | It gains at most one gap between samples, here 1 s. More blinds fail as before. |
| Keep the votes of devices that answered a call as ready, and ask the others again | A late prepare narrows a ready lock to the old value, and the shard cannot know that it has. |
| A prepare with no value, and the sensor last | Safe, but it needs a new op on the radio, and a guess beforehand at which rounds will be slow. |
| **The sensor pins afresh, and the commit brings the newer value** | Commits already carry a value for ready locks. A round that is quick costs nothing more. |

The gateway leaves the value out only if the prepare that it sent has that very value. So a gateway that took over after the votes always sends it.
That rests on a prepare never changing under its number. At first it did, since the part shared a list with its claim: soak seed 100779 opened a
new session between the newer value and the commit, and an actuator moved to the older one.

Only the last was built. With it `daylight` on 76 far blinds (rough seed 40) commits 3 of 3 attempts, each within 1.9 s.

## The first round guesses

Once a commit could bring a newer value, the sensor no longer had to vote first. A trace of `shared-fan` also showed that a pin costs its sensor
over three frames: it answers the call as ready, which cannot count for a pin, and then has to be asked. A first round now locks the very value, and
pins only after that has changed. p99 of `shared-fan` in `rouse sim`, seeds 1301 to 1305:

| | median, s | worst, s |
|---|---|---|
| the sensor pins, and then the actuators vote | 5.8 | 6.8 |
| all vote at once | 5.9 | 9.3 |
| the sensor locks the very value, and then the actuators vote | 5.1 | 6.2 |
| **both** | 5.1 | 5.5 |
| both, with offers kept and twice the rounds under way | 5.6 | 6.5 |

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Values that go to actuators

```
rule follow
when
  rd b01/roof/light ("lux", ?x > 0)
do
  put b01/*/blind ("position", min(?x / 500, 100))
end
```

The light may change faster than a hundred blinds can vote. The sensor and the blinds are asked together, for the value that the
leader knows. If that changes meanwhile, the sensor pins its new reading: it holds back later ones that still fit. The firing
commits with the value that was vouched for, and the rule fires again with the newest.

The value may be at most 2 s out of date. If the blinds take longer to vote, the sensor pins its newest reading again. The blinds' votes
stand throughout, and the commit brings them the newer value. That works where a device's part is one `put` or `hold` of a number or truth value in its range, and
no later transaction has read it. Otherwise the round starts again with the sensor voting first, and if it is outrun twice, the firing aborts with `nok` and says so.
The round also starts again if a transaction of higher priority needs the new reading.

This is for a variable that one `rd` of `when` takes from a sensor that it names, and that only `put` and `hold` lines on devices use. A new value still stops the firing if
the variable also feeds an `if`, another pattern or a store bag, if `do` names a bag of `when`, or if a client sent the lines.
