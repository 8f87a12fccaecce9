# Equipment that was moved back to an earlier gateway was started over an override

**Found by.** A tester of the clients and connectors.

**Showed.** A stopped fan was moved to a second gateway, started, stopped at its panel and moved back. The first gateway started it.

**Cause.** That gateway's old file said that it had written "stop", and a file always won over the shard's log. The register agreed with the file, so no override showed.

**Fix.** A gateway that finds its state behind the log takes the logged outputs over its own, whether it restarts or only reconnects. With a blank flash,
as after an edit of a range, it cannot tell which is older, and takes only logged overrides.

**Limit.** So if the flash is blank, the old file is still there, and the other gateway never saw the override, it is written over once. That is by reading.

**Tests.** `MovedBackTest`.
