# Equipment that was moved back to an earlier gateway was started over an override

**Found by.** A tester of the clients and connectors.

**Showed.** A stopped fan was moved to a second gateway, started, stopped at its panel and moved back. The first gateway started it.

**Cause.** That gateway's old file said that it had written "stop", and a file always won over the shard's log. The register agreed with the file, so no override showed.

**Fix.** A gateway that has to join afresh takes the logged outputs over its own, whether it restarts or only reconnects.

**Cost.** A write that had not reached the log before such a join can be taken for an override, as after a lost file. That is by reading.

**Tests.** `MovedBackTest`.
