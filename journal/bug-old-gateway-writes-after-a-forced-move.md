# A hung gateway writes to equipment that was taken from it (open)

**Showed.** A gateway hangs with a write owed. The equipment is moved with `--abandon-holds`, and stopped through its new gateway. The old one goes on, and makes its write.
The same can happen without that option if the part commits between `apply`'s look and the installation, and the gateway hangs then.

**Cause.** Modbus cannot shut out a writer, and a gateway writes what is committed without asking the coordinators again.

**Not fixed.** A lease would narrow it, but a gateway can hang between looking at its lease and sending, and timed holds must end while the coordinators are down. Only stopping the old gateway is safe.

**Test.** `WiredEditTest`, as an expected failure.
