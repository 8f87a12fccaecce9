# Certificates expired with no warning, and were listed as good

**Found by.** A trial with credentials that were issued ten years less a minute before.

**Showed.** After the expiry `certificate list` said `good`, and the status called each coordinator safe to restart. One that was restarted did not start, and its advice, `rouse init`, issued nothing.

**Cause.** TLS checks a date only at a handshake, and nothing else looked at it.

**Fix.** Each node notes the date of every certificate that it lets in. `NodeAlarms` turns those into the conditions `expiring`, 180 days ahead, and `expired`, and into the list's states. They are two kinds so that
an acknowledged warning does not silence the expiry. There is one alarm for the coordinators and one for each building, and not 305. While a coordinator's has expired none is safe to restart, since a new connection needs both ends.

**Not chosen.** Keeping the dates in the directory. It would cover nodes that never connect, but needs a stored field and a write for each of them; such a node is listed as `unseen`. Certificates with no end: those
in service have one already, and a node's date of issue is worked out from it.

**Tests.** `NodeAlarmsTest`, and `TlsTransportTest` for the dates.
