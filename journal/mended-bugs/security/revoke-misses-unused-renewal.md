# A revoked gateway came back on a renewal

**Showed.** A gateway's certificate was renewed, and then revoked before its first use. The gateway started with the renewal, was let in, and the revocation was gone.

**Cause.** The cluster ended only the generations that it had seen, and took any later one for the operator's renewal.

**Fix.** The command sends the authority's count of renewals, and all up to it end. Without the authority's folder, every certificate that is dated up to that second ends. A node that had not heard of that cannot report a renewal.

**Cost.** Without the folder it rests on the clocks of the authority and the catalog's leader, needs cluster version 3, and takes a second longer.

**Tests.** `RevocationTest`, `TlsTransportTest`.
