# Loops, connections and TLS

All figures are from a 32-core machine that other work kept at a load of 30 to 70, so processor time is more to be
trusted than wall time.

## The loop is not Netty's
Loops and sockets [share their threads now](../processor-time/run-to-completion.md), and coordinators dial only those that they speak to.
The radio's timers need about 0.1 ms, and a selector's timeout is in whole milliseconds. Netty's epoll transport would do,
but only on Linux with a native library, and it would put a shard's work in the way of its sockets. A thread that parks
ran 3,000 timers a median of 129 µs late (p99 501 µs) at a load of 50, without spinning. Most timers are deadlines that get
cancelled, so the heap removes them at once instead of leaving them to fall due.

## The JDK's TLS, not BoringSSL
The guess was that BoringSSL would be needed. Echoing 200-byte messages between two nodes, one run each:

| | JDK | BoringSSL |
|---|---|---|
| round trip p50 / p99 | 32 / 187 µs | 35 / 150 µs |
| socket threads' time an echo, 1,000 in flight | 1.3 µs | 2.3 µs |
| echoes a second | 473,000 | 343,000 |
| processor time a handshake, both ends, cold | 16 ms | 10 ms |

Once a connection's waiting messages go out as one buffer, the cipher hardly shows. So there was no native library at first. Epoll was not measured.
BoringSSL came later for the sake of the last row; see [coming back](../replication/coming-back.md).

## Handshakes have threads of their own
That last row was the real trouble. After a coordinator restarts, 300 gateways dial it together. With handshakes on the socket
threads, the worst round trip between two coordinators during that was 195, 373 and 850 ms in three runs, which is enough to
start elections. On a pool of their own it was 9, 16 and 54 ms. (The machine was also less busy in the second set.)

## Order across reconnections
A paused node can wake with two connections from one peer, both holding data. Numbering every message would settle that, but
needs a boot id and state for each peer. Instead connections are numbered as they are accepted, and a message is dropped once a
newer connection has spoken. Loss is allowed; reordering is not.

## Smaller things
- Coordinators connect at once, so that an election waits for no handshake. Gateways dial only those that they need.
- Netty's error for a caller that does not speak TLS quoted the bytes that it sent. A client that mistook the port would have had
  its token logged. That message is now our own.
- Issuing for 3,000 gateways took 4.3 s, in parallel.
