# One slow host name silenced all Modbus equipment (mended)

**Showed.** A meter was given by name, and its name server stopped answering. A fan that was given by address turned `silent`, and a `safety` stop aborted.

**Cause.** Netty looks a name up on the channel's thread, and the Modbus library has one for the process.

**Fix.** `HostNames` looks each name up on a thread of its own, and all who ask meanwhile share that. Keeping the last address when a look-up fails was passed over, since it may by then be another drive's.

**Elsewhere.** The MQTT library also looks up on threads that connections share, so `BrokerConnection` fills Java's cache from its owner's thread first. BACnet takes only addresses. Coordinators' names were looked up on other threads already.

**Test.** `TcpNetworkTest.aNameThatIsSlowToLookUpDelaysNoOtherHostAndTakesOneThread`.
