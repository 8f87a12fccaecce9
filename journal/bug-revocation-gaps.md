# A gateway that starts again trusts a revoked coordinator

**Found by.** A reading of the security page, which admits it.

**Showed.** A gateway that has been told of a revocation connects to that coordinator after a restart, until another tells it again. Clients of the API are never told. A thief needs the coordinator's key and its address.

**Cause.** Revocations are kept in the catalog, and in a gateway's memory.

**Open.** No fix has been tried. A gateway could keep them on its disk beside its epochs. Clients would need a list of revocations, or short-lived certificates.

**Test.** `TlsTransportTest.aGatewayThatStartsAgainStillShunsARevokedCoordinator` is expected to fail.
