# An order whose answer was lost ran twice, and undid a later one

**Found by.** An independent test of the operator's tools on real processes (retried-order-undoes-a-later-one).

**Showed.** One admin enabled a rule, and the link went silent. Another disabled it for 8 hours. The first command then failed over, enabled the rule again, and the fan started. `apply` likewise brought back an older site.

**Cause.** The client repeats orders, and nothing told a repeat from a new order. [An earlier fix](../interfaces/frozen-coordinator-replays-admin-orders.md) stopped only a late *first* copy, and passed over an id.

**Fix.** The client sends the same header `Rouse-Order` with every try. A node makes of it an id for each step, from the token's name, the path and the step's content, so a key that is reused for another order does not swallow it.

| where | how a repeat is known |
|---|---|
| The catalog | By the ids that it already kept for a node's own retries. A repeated `apply` is now recognised before its guards run, and names the version that it made. |
| A shard | The id is logged in the order's action, in the same entry as its effect. So it needs no state of its own. |
| A restore | A building whose load bears the id is left alone. The others are restored, so a repeat finishes what was cut short. |

**Passed over.** Never repeating an order. It needs no field, but every failover would end in "may have been carried out".

**Cost.** Nine bytes an action, from cluster version 5. Before that version, and for a program that sends no header, orders repeat as before. An order that changed nothing leaves no record, so its repeat is judged afresh, and it still takes effect at most once.

**Test.** `RepeatedOrderTest`.
