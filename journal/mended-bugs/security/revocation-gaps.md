# A gateway that started again trusted a revoked coordinator

**Found by.** A reading of the security page, which admits it.

**Showed.** A gateway that has been told of a revocation connects to that coordinator after a restart, until another tells it again. Clients of the API are never told. A thief needs the coordinator's key and its address.

**Cause.** Revocations are kept in the catalog, and in a gateway's memory.

**Fix.** A gateway keeps them on disk with its newest directory, and applies them before it dials. An older directory of the same cluster takes none back. The file is named after the authority, so new credentials begin afresh.

The Java client, and so the command line and the connectors, asks up to four other coordinators of its list during each full handshake. They answer at `/health/live`, with no token.
A witness counts only if no other accuses it, so a revoked coordinator cannot turn clients away from honest ones while an honest witness answers.

| passed over | why |
|---|---|
| A list in the client's folder | Somebody must copy it, and a thief at the first address keeps a client from learning it. |
| Short-lived certificates | The authority is kept offline, and a site works alone for days. |

**What no fix can do.** A client, or a gateway with an empty disk, reaches only one coordinator. In one run that is an honest one behind a line that is down, and must be used. In the other it is a thief. Both show the same certificate, so it is trusted.

**Not covered.** Browsers and other HTTP clients do not ask, the Java client [may ask too few](../matches-and-time/client-asks-too-few-witnesses.md), and two thieves can discredit the witnesses. Take a stolen coordinator's address out of service.

**Cost.** Up to four more handshakes for each of a client's own, side by side, and 1.5 s if a witness neither answers nor refuses. Anybody who reaches the API can read which coordinators' certificates have ended.

**Tests.** `DirectoryMemoryTest`, `RevokedServerTest`, and `TlsTransportTest.aGatewayThatIsToldOfARevocationAsItStartsSendsThatCoordinatorNothing`. They replace an expected failure which demanded that the transport itself remember, though it has no disk.
