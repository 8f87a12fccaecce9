# Connections that had not finished their TLS handshake were not counted

**Found by.** A reading of the API's use of Vert.x.

**Showed.** With a limit of two, and two silent connections open, a third was served over TLS. Enough of them could take the file descriptors that the node needs for its log.

**Cause.** Vert.x reports a connection only after its handshake.

**Fix.** `ConnectionLimit` counts them at the listening socket.

**Cost.** It extends a class that is internal to Vert.x, which has no public hook there.

**Test.** `AccessTest.connectionsThatHaveSaidNothingCountTowardsTheLimit`.
