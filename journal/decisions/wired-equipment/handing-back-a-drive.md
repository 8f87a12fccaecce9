# Showing where a drive stands, and handing it back

After a power blip a fan stood still, `rouse rd` said 80, and only `rouse replace` ended the override.

## Where the reading lives

| option | why not, or why |
|---|---|
| Replace the actuator's tuple with the reading | A rule's `rd` would change its meaning, and an aborted transaction would seem to have moved something. |
| A sample of its own | Samples are numbered in the device's flash, and an actuator's already mean the end of a hold. |
| Ask the gateway at each read | Every viewer would reach the bus, and a read would wait for a gateway. |
| **Beside the last written value, which the shard logs already** | It outlasts a failover, and costs nothing while the equipment stands still. |

It is left out while the equipment does not answer, since an old reading would pass for the present one.

## The order is not kept

A logged order that waits for its gateway is the usual way here, and it is wrong for this one. Hours later it would start a fan under the hands of whoever had stopped it next. So it is sent once, refused while the equipment is silent,
and the command watches the health to tell whether it worked.

The first version returned as soon as the health was `ok`. Against pymodbus the register was then still unwritten, since the gateway drops the override at the order and writes once it has a lease. The command now waits until `ok` has lasted 3 s, which covers the write and its read-back.
