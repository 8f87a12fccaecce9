package org.rouse.modbus;

/** A machine's TCP connections, which carry whole Modbus frames: the MBAP header and the PDU. Callbacks come later, on the gateway's loop. */
public interface ModbusNetwork {
    Connection connect(String host, int port, Listener listener);

    /** One connection. */
    interface Connection {
        /** Only once it has opened. */
        void send(byte[] frame);

        /** Ends it at once. No callback follows, and a frame that the other end has not received is never delivered. */
        void reset();
    }

    /** What becomes of a connection. One that cannot be made is closed without having opened. */
    interface Listener {
        void opened();

        void received(byte[] frame);

        void closed(String why);
    }
}
