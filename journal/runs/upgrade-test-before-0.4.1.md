# An independent test of the upgrade to 0.4.1

Three coordinators, two gateways and 56 devices were upgraded from 0.4.0 one at a time, with holds, waiting stages and events, interlocks, alarms and Modbus equipment. Another run went back before the cluster version rose. Neither lost or repeated an event or a client's commit.
A `safety` rule whose match stood fired again when its sensor restarted on new firmware, as after any loss of power.

It found [a rule that could no longer commit](../mended-bugs/holds-and-stages/setpoint-reads-stale-after-its-change.md) and [one that a restore fires again](../mended-bugs/backups-and-recovery/restore-fires-a-far-aggregates-rule-again.md). These are open too, and have no test:

- A backup of 0.4.0 has waiting stages as done. On `resume` they moved while the stage above was still refused. Take a new backup after the upgrade.
- After `apply --why "back to version 7"`, a bare `rollback` takes that edit for a rollback, refuses, and suggests version 7.
- The `fault` alarm of equipment that refuses a pending write closes and opens again when its gateway restarts.
