# One queue for each Modbus bridge

## The problem

Each device had its own connection and its own retries. On a serial line behind a bridge, one dead unit took 97% of the time, and a smoke rule could not stop the fan beside it.
A bridge with four connections and eight units left four `silent` for ever.

## The design

All the units of a host and port share `BridgeQueue`, with one request each. The seam under it carries whole frames, so time-outs, the check of an answer and reconnection all run on the virtual clock.

| choice | taken | left, and why |
|---|---|---|
| Order | `safety` first, and the rest by age, with a poll counted as 2 s younger. A waiting poll can be raised, since a device has one request out at a time. | Strict priority for transactions: the polling of locks could starve every sensor. |
| When a unit is dead | After three misses in a row. | After one or two: a sound fan on a noisy line would wait seconds behind the dead. |
| The dead's share | An eighth for one, a quarter for two or three, and three eighths for more. No limit if all are dead. | An eighth for all was built first. With three dead, a unit that had returned stayed `silent` for 23 s, and a `safety` rule aborted on it. A quarter at most came next: with four dead, one seed in 20,000 found a returned unit only after 15.7 s. Three eighths did not mend that seed, so a unit that has never answered also counts as long dead, and goes behind one that has just died. |
| A request's time-out | It begins again when an older request on another connection ends, and is longer just after a time-out of another unit. | A plain time-out was built first. With two dead units and several connections, a sound unit timed out behind them, was taken for dead, and never joined: 4 of 700 seeds. |
| Exception 06 | Ten more tries. | 500 ms of patience was kept at first. One wait for the line used it up, and a sound drive showed `fault`. |
| A host that cannot be reached | One failed connection fails all that wait. | One time-out each would show the last of eight units as `ok` for 16 s. |

## What it gains

In the reproduction, on real processes, the fan now stops. The dead meter took 33% of the line over that run's 15 s, of which its first three tries are most. Over 200 s on the virtual clock,
`BridgeQueueTest` holds one dead unit to an eighth.

## What it costs

A `safety` write can still wait one time-out for a dead unit's request that is already on the line. A host that serves many units at once is now asked by one connection unless the site says more.
A bridge that waits longer for a unit than the gateway does can still make a sound unit miss an answer, until the dead ones are known.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Units that share a bridge

All the units of one host and port share one queue, and `modbus_connections` connections.

- The readings and writes of a `safety` transaction go first, then those of other transactions, and then routine readings.
- A unit that has missed three answers in a row is dead. It gets an eighth of the line's time, two or three share a quarter, and more share three eighths. With the default
  time-out, up to four dead units are each asked about every 8 to 12 s. Those that a transaction needs go first, and those that have long been dead go last.
- A request to a dead unit still holds the line for its time-out, which a `safety` write may have to wait for. Set `modbus_timeout_s` a little above the time for which the bridge waits for a unit.
