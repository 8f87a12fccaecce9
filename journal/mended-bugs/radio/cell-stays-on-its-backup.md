# A gateway that had returned never got its cell back

**Showed.** cell-stays-on-its-backup: a gateway froze while the leader was short of processor time, and its backup took the cell. A minute after its return the alarm `backup` still said that it was away.

**Cause.** A leader that is short of time asks for one heartbeat a second, and only a later batch ends that. A gateway on standby gets no batches, so it kept the slow beat. The keeper gives a cell back after 3 s of heartbeats
with no gap of over 0.6 s, which never came. A backup that had stood down in a shortage was as slow to be heard.

**Fix.** Standing by ends the slow beat. Widening the keeper's gap was passed over: it would also give a cell back to a gateway that really stutters.

**Test.** `ReturningGatewayTest`, with the gateway frozen or cut off.
