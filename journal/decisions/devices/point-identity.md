# What a device and its site must agree on

**Problem.** The radio names a point by its index. The shard took the indexes from the order of `points.csv`, and the device from the
order at its installation. Swapping two rows and applying the site sent a damper's command to a reheat valve, and reported it applied.

None of the options but the last was built; the others were ruled out on paper.

| option | why not |
|---|---|
| Index by sorted name | Every device and catalog of 0.1.0 has the file's order. |
| The catalog keeps each point's first index | It mends the swap, and is kept as the default for a device that has told nothing. But an installer works from the files, so a unit fitted after a sort would be wrong in the same way. |
| The welcome tells the device the site's indexes | Firmware would map every index, and a device that joined under 0.1.0 would never be checked. |
| **The device tells its own order, in a nameplate** | Chosen. It is one number of 7 to 9 bytes for a device of up to 8 points, sent only in a join and a boot. The shard maps indexes where the orders differ, and firings carry nothing more. |

**What else was assumed.** Going through what each end keeps about the other found more of the kind.

| assumed | what went wrong | now |
|---|---|---|
| Role, type, range and expiry | An event that the device expired and the shard did not would block its rule. | In the nameplate. A difference takes the device out, with an alarm. |
| Wake period, receiver, allowance, deadband | Windows are missed and changes hidden, but nothing wrong moves. | In the nameplate. A difference is only an alarm. |
| Flash means what it meant | A device installed again replayed old indexes against new points, and kept its address in a new cell. | Flash is stamped, and another stamp reads as blank. |
| An address is for ever | A device that was removed and added again got a new address, and never heard it. | The address stays with the hardware. |
| The base value exists | An `initial` added later never reached the device, which refused every hold. | The device joins again. |

**A wrong guess.** At first a device with other points was not welcomed at all. It kept asking, and spent 1.75 days of its allowance in an hour.
Now it is welcomed with an empty bag, and joins again once it fits. It is still kept waiting if it is owed a committed part, which an empty
snapshot would pass off as applied.

**The price.** Narrowing a range takes the device out until it is installed again, though both ends check the range and the narrower would
simply win. A changed range can also be a changed unit, and then 0.7 means something else to each end. `plan` says so beforehand.

**What the seeded simulation found.** With edits of rows under load it failed 13 of 1,200 seeds at first. None was a wrong action. In some the
record claimed that the shard had seen samples which it had passed over. In others a device was installed back as it had been before it had
written anything, and so rightly remembered what the record said it had lost.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### When a device and the site differ

A device is installed with its points and settings, and tells its shard what they are when it joins or boots. Either the site or the
device may be changed first, and `rouse plan` lists the devices that an edit leaves to be installed again. If a `safety` rule names one, changing the site first needs `--disarm`.

| they differ in | until they agree again |
|---|---|
| the points' names, roles, types, `min`, `max` or `expires_s` | The device takes no part: transactions on it abort with `nok`, and its samples are passed over. Its health is `mismatch`, which is an alarm. Its outputs stay where they are. |
| `wake_period_s`, `on_demand`, `allowance_ua` or `deadband` | The device works on by its own settings, with the alarm `settings`. |

A device that is installed with other points, another order or other keys joins again, and is given its actuators, slots and holds
by name. It loses the events that no rule has taken. A command or hold that is outside a new `min` or `max` becomes the nearest value within them, with the alarm `range`.

So does a device whose points, `gateway` or `hardware_id` the site changes and then changes back, or one of whose actuators gets its first `initial`. A join also ends holds of a minute or less and those on `momentary` points.
So `apply` and `rollback` refuse a change of those, or a first `initial`, while it has such a hold or an event that never expires, unless given `--abandon-holds`.

If an actuator's row or its whole device is removed and then put back, as by `rouse rollback`, the actuator keeps its last command and does not go
to `initial`. Holds and slots that were removed are not kept, and nor is the command of a row that was removed before cluster version 3.

### Renaming and removing a device

To rename a device, give it a `hardware_id`. Without one, a new name is a new device, which needs new keys.

| the edit | its bag, holds, pending parts and health |
|---|---|
| A unit gets a name that is new to its building, in any cell. | go with it |
| A name gets other hardware, even that of a device which the same edit removes or gives another unit. | stay with the name, as for any new unit |
| Names shift along a row of units, or are swapped. | go with each unit. Moved hardware would give the same rows, so this is refused while a name that is passed on has a hold; rename that device to a new name first. A rule that has fired for a name does not fire again for the unit that takes it. |
| A unit gets a name in another building. | stay behind. It starts from its `initial` values, or takes over the name's state if the name was there. |

A unit that stays in its cell is served by its new building only once the old one has let it go, and has the alarm `handover` until then.

`apply` refuses to remove a device, or to give wired equipment to another gateway, while it has a part that stays pending for 5 s.
Wired equipment must also be rid of its timed holds, since its gateway times them. With
`--abandon-holds` a removed device's part is `dropped`.

Transactions on a device, point or bag that an edit changes are stopped and tried again under the new site. One that another building may already have committed is
waited for, so `apply` does not answer while that building has no leader.
