package org.rouse.site;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * Where a gateway finds a piece of Modbus TCP equipment, and the register of each point by its name. A zero {@code timeout},
 * {@code largestRead} or {@code connections} leaves that to the gateway's default.
 */
public record ModbusLink(
        String host,
        int port,
        int unit,
        Duration timeout,
        int largestRead,
        int connections,
        SortedMap<String, Place> registers)
        implements WiredLink {
    public ModbusLink {
        registers = Collections.unmodifiableSortedMap(new TreeMap<>(registers));
    }

    /** A point's register. A number is what the register holds, times {@code scale}, plus {@code offset}. */
    public record Place(
            Address at,
            Format format,
            BigDecimal scale,
            BigDecimal offset,
            Order order,
            Writing writing,
            Signal signal) {}

    /** {@code number} counts from zero. {@code bit} is that of a boolean in a status word. */
    public record Address(Table table, int number, @Nullable Integer bit) {}

    /** The order of a value's registers, and of the two bytes in each. */
    public record Order(boolean lowWordFirst, boolean lowByteFirst) {}

    /** How an actuator is written, and how the gateway learns that it has taken the value. */
    public record Writing(
            Function function,
            @Nullable BigDecimal tolerance,
            @Nullable Address feedback,
            boolean writeOnly,
            InDoubt inDoubt,
            @Nullable Value restartValue) {
        static final Writing USUAL = new Writing(Function.EITHER, null, null, false, InDoubt.UNSAID, null);
    }

    /** Whether a write uses the Modbus function for one register or coil, or that for several. */
    public enum Function {
        EITHER,
        SINGLE,
        MULTIPLE
    }

    /** What a sensor tells the gateway about the equipment itself. */
    public enum Signal {
        NONE,
        LOCAL,
        REMOTE,
        UPTIME,
        RESTARTS
    }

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
        UINT64(4, "0", "18446744073709551615"),
        INT64(4, "-9223372036854775808", "9223372036854775807"),
        FLOAT64(4, "-1e15", "1e15"),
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
}
