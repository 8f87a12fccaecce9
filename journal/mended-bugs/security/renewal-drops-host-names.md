# A renewal dropped a coordinator's host names

**Showed.** After `init --renew`, the certificate was good only for loopback.

**Cause.** The names came only from `--host`.

**Fix.** Without `--host` they are read from the earlier certificate.

**Cost.** None.

**Tests.** `CredentialsTest`.
