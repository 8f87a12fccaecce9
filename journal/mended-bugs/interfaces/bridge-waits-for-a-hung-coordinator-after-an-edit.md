# After an edit, the MQTT bridge went back to a coordinator that hung

**Found** in a trial of 0.5.0 on real processes.

**Showed.** While the first listed coordinator hung, an `apply` stopped the bridge's readings for 15 s, though it had moved to a healthy one. The BACnet server's values froze too.

**Cause.** Both read the new site through `withPatience`, whose copy of the client forgot which server had answered last.

**Fix.** The copy keeps that server, as the copy of `withHeader` does.

**Cost.** None.

**Test.** `ManyServersTest#otherPatienceKeepsTheServerThatAnsweredLast`.
