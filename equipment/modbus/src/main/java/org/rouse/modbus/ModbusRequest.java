package org.rouse.modbus;

import com.digitalpetri.modbus.ExceptionCode;
import com.digitalpetri.modbus.ModbusPduSerializer.DefaultRequestSerializer;
import com.digitalpetri.modbus.exceptions.ModbusException;
import com.digitalpetri.modbus.pdu.ModbusRequestPdu;
import com.digitalpetri.modbus.pdu.ReadCoilsRequest;
import com.digitalpetri.modbus.pdu.ReadDiscreteInputsRequest;
import com.digitalpetri.modbus.pdu.ReadHoldingRegistersRequest;
import com.digitalpetri.modbus.pdu.ReadInputRegistersRequest;
import com.digitalpetri.modbus.pdu.WriteMultipleCoilsRequest;
import com.digitalpetri.modbus.pdu.WriteMultipleRegistersRequest;
import com.digitalpetri.modbus.pdu.WriteSingleCoilRequest;
import com.digitalpetri.modbus.pdu.WriteSingleRegisterRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.rouse.messages.proto.RegisterSpec.Table;

/**
 * One Modbus request, and which frames answer it. A word is a register's 16 bits, or a coil's one.
 *
 * @param reads how many words it reads, which is none for a write
 */
record ModbusRequest(ModbusRequestPdu pdu, Table table, int address, int reads) {
    private static final int HEADER_BYTES = 7;
    private static final int LONGEST_FRAME_BYTES = 260;
    private static final int EXCEPTION = 0x80;
    /** The function, the address, and the value or the count. */
    private static final int ECHO_BYTES = 5;

    /** How a request ended. */
    sealed interface Answer {}

    record Done(List<Integer> words) implements Answer {}

    /** An answer with an exception code. */
    record Declined(int code) implements Answer {
        static final int ILLEGAL_FUNCTION = 0x01;
        static final int STILL_WORKING = 0x05;
        static final int BUSY = 0x06;

        /** How a bridge to a serial line says that the unit behind it is silent. */
        boolean isFromBridge() {
            return code == 0x0A || code == 0x0B;
        }

        String why() {
            return "exception " + code
                    + ExceptionCode.from(code).map(name -> ", " + name).orElse("");
        }
    }

    /** If the host is {@code unreached}, no connection to it could be made in time. */
    record Lost(String why, boolean unreached) implements Answer {
        Lost(String why) {
            this(why, false);
        }
    }

    /** Its time ran out before it was sent. */
    record Unsent() implements Answer {}

    static ModbusRequest read(Table table, int address, int count) {
        ModbusRequestPdu pdu =
                switch (table) {
                    case COIL -> new ReadCoilsRequest(address, count);
                    case DISCRETE -> new ReadDiscreteInputsRequest(address, count);
                    case INPUT -> new ReadInputRegistersRequest(address, count);
                    default -> new ReadHoldingRegistersRequest(address, count);
                };
        return new ModbusRequest(pdu, table, address, count);
    }

    /** By function 6, or 5 for a coil. */
    static ModbusRequest writeSingle(Table table, int address, int word) {
        return new ModbusRequest(
                table == Table.COIL
                        ? new WriteSingleCoilRequest(address, word != 0)
                        : new WriteSingleRegisterRequest(address, word),
                table,
                address,
                0);
    }

    /** By function 16, or 15 for a coil. */
    static ModbusRequest writeMultiple(Table table, int address, List<Integer> words) {
        ByteBuffer bytes = ByteBuffer.allocate(Short.BYTES * words.size());
        words.forEach(word -> bytes.putShort(word.shortValue()));
        return new ModbusRequest(
                table == Table.COIL
                        ? new WriteMultipleCoilsRequest(
                                address, 1, new byte[] {words.get(0).byteValue()})
                        : new WriteMultipleRegistersRequest(address, words.size(), bytes.array()),
                table,
                address,
                0);
    }

    static boolean holdsBits(Table table) {
        return table == Table.COIL || table == Table.DISCRETE;
    }

    byte[] frame(int transaction, int unit) {
        ByteBuffer frame = ByteBuffer.allocate(LONGEST_FRAME_BYTES).position(HEADER_BYTES);
        try {
            DefaultRequestSerializer.INSTANCE.encode(pdu, frame);
        } catch (ModbusException failure) {
            throw new IllegalStateException(pdu + " cannot be encoded", failure);
        }
        int length = frame.position();
        frame.putShort(0, (short) transaction)
                .putShort(4, (short) (length - HEADER_BYTES + 1))
                .put(6, (byte) unit);
        return Arrays.copyOf(frame.array(), length);
    }

    /** Empty unless the frame names this transaction, unit and function, and has the shape of their answer. */
    Optional<Answer> answerIn(byte[] bytes, int transaction, int unit) {
        ByteBuffer frame = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES + 2
                || frame.getChar(0) != transaction
                || frame.getChar(2) != 0
                || Byte.toUnsignedInt(bytes[6]) != unit) {
            return Optional.empty();
        }
        int function = Byte.toUnsignedInt(bytes[HEADER_BYTES]);
        int next = Byte.toUnsignedInt(bytes[HEADER_BYTES + 1]);
        if (function == (pdu.getFunctionCode() | EXCEPTION)) {
            return Optional.of(new Declined(next));
        }
        if (function != pdu.getFunctionCode()) {
            return Optional.empty();
        }
        if (reads == 0) {
            boolean echoes = bytes.length == HEADER_BYTES + ECHO_BYTES && frame.getChar(HEADER_BYTES + 1) == address;
            return echoes ? Optional.of(new Done(List.of())) : Optional.empty();
        }
        ByteBuffer data = frame.position(HEADER_BYTES + 2).slice();
        int length = holdsBits(table) ? (reads + Byte.SIZE - 1) / Byte.SIZE : reads * Short.BYTES;
        if (next != length || data.remaining() != length) {
            return Optional.empty();
        }
        BitSet bits = BitSet.valueOf(data);
        return Optional.of(new Done(IntStream.range(0, reads)
                .mapToObj(
                        index -> holdsBits(table) ? (bits.get(index) ? 1 : 0) : (int) data.getChar(index * Short.BYTES))
                .toList()));
    }
}
