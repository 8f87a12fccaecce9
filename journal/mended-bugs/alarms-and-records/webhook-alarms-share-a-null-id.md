# A webhook's alarms share the id null

**Found by** an independent test of the clients and connectors, on real processes. Release 0.4.0 has it too.

**Showed.** `cluster-down`, `leaderless` and `out-of-reach` were all posted with the id `null`. A receiver that goes by `id`, as the manual says, takes all for cleared when one is.

**Cause.** Only a building's log gives ids.

**Fix.** The webhook posts the key by which it follows such an alarm as its id.

**Tests.** The case of this name, and `WebhookTest`.
