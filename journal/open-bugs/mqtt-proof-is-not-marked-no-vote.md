# A proof over MQTT is not marked `no_vote`

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A stage's proof is a sensor over MQTT. The answer shows it with no `no_vote`.

**Cause,** by reading. `Branch.marked` sets the flag, and a proof's op is made by `ProofWatch.op`, which does not.

**Test.** `MqttDevicesTest#aProofOverMqttIsMarkedAsNoVote`, expected to fail.
