# A late message made a node deaf to a peer

**Showed.** A relay passed on a message of a peer's earlier life, and the running life was dropped for good.

**Cause.** `MeshRoute.accept` took an unknown life for the newest, and filed the running one as former.

**Fix.** Lives have no order, so a former one is heard again once the present one has been silent for six beats.

**Cost.** The peer may go unheard for those six beats.

**Tests.** `MeshRouteTest`.
