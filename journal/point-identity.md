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
