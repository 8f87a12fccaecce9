package org.rouse.site;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** Where a gateway finds a piece of Modbus TCP equipment, and the register of each point by its name. */
public record ModbusLink(String host, int port, int unit, SortedMap<String, Place> registers) {
    public ModbusLink {
        registers = Collections.unmodifiableSortedMap(new TreeMap<>(registers));
    }

    /** {@code address} counts from zero. A number is what the register holds, times {@code scale}. */
    public record Place(Table table, int address, Format format, int bit, BigDecimal scale, boolean lowWordFirst) {}

    /** The four address spaces of Modbus. */
    public enum Table {
        HOLDING,
        INPUT,
        COIL,
        DISCRETE;

        boolean holdsBits() {
            return this == COIL || this == DISCRETE;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** How a value is laid out, in how many registers, and the least and the most that fits. */
    public enum Format {
        UINT16(1, "0", "65535"),
        INT16(1, "-32768", "32767"),
        UINT32(2, "0", "4294967295"),
        INT32(2, "-2147483648", "2147483647"),
        FLOAT32(2, "-1e15", "1e15"),
        BIT(1, "0", "1");

        final int width;
        final BigDecimal least;
        final BigDecimal most;

        Format(int width, String least, String most) {
            this.width = width;
            this.least = new BigDecimal(least);
            this.most = new BigDecimal(most);
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    ModbusLink with(String point, Place register) {
        SortedMap<String, Place> more = new TreeMap<>(registers);
        more.put(point, register);
        return new ModbusLink(host, port, unit, more);
    }
}
