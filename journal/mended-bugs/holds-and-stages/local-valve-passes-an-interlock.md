# A valve under local control passed an interlock

**Found by** an independent test of interlocks on wired equipment.

**How it showed.** A Modbus valve was commanded open, and then switched to local control, which its `signal` showed. The register of
its command stayed at 100. A command to start its pump committed, and no `interlock` alarm was raised.

**Cause.** For wired equipment in override, `OutputOutlook` took the last reading for the position. That is right when another writer has changed the register,
but a hand switch bypasses the register. BACnet's flags `overridden` and `out-of-service` part the present value from the output in the same way.

**Fix.** The gateway tells of no position in those cases, so the interlock takes the output to stand anywhere. It does the same for faulty equipment
that shows no position. A register that has changed under local control is still believed, since the panel evidently writes it.

Calling every wired override unknown was passed over. A controller that has both the pump and its valve could then never be handed back.

**Cost.** Lists have no `standing` for such an output. A gateway of 0.4.0 still tells the register's value.

**Tests.** `WiredInterlockTest`, and the case `local-valve-passes-an-interlock` with its variant for BACnet.
