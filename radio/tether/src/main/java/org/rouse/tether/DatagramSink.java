package org.rouse.tether;

/** The other end of a socket. A datagram may be lost, and nobody is told. */
public interface DatagramSink {
    void send(byte[] datagram);
}
