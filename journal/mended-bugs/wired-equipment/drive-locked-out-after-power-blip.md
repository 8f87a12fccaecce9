# A fan stayed off after 10 s without power

**Showed.** In a purge the drive forgot its setpoint, and stood behind open dampers. `rouse rd` said 80, and only `rouse replace` ended the override.

**Cause.** A restart looks like a stop at the panel, and nothing let a site tell them apart or an operator overrule one.

**Fix.** With an `uptime` or `restarts` point, all that is wanted is written again. The point's last value is on disk, since the same cut may restart the gateway. An uptime is stored only when it has doubled, which keeps the stored value below the true one for few syncs. An override from before the restart stays, so that a fan stopped for its belt does not start with the power. Without such a point it is still an override, but people are shown where the fan stands, and `rouse hand-back` ends it.

**Tests.** `TakingBackTest`, and `test_modbus.py` on real processes.
