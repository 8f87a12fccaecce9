# Watchers stayed with a coordinator that knew nothing

**Showed.** The webhook, `watch`, `alarms` and MQTT missed alarms and outcomes while the coordinator that they asked was cut off or removed.

**Cause.** The client stayed with any server that answered 200, and a stream went on sending comments.

**Fix.** A status or list that lacks a building is asked of the other servers too, and the answers are merged. A node that hears neither a majority nor any leader says `cut_off` and ends its streams. A stream names the buildings that it cannot reach, and the client moves to a server that can.

**Cost.** While a building has no leader, each status is asked of every server.

**Tests.** `ClientFailoverTest`, `RevocationTest.aNodeKnowsWhenItIsCutOff`.

The console shows `cut_off` too, with links to the other coordinators (`test_console_states`).
