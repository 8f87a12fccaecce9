package org.rouse.tuples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * What a device says that it was installed with. The radio names a point by its index on the device, so the shard must
 * learn from the device itself whether its points are the site's, and in which order it has them.
 *
 * @param points a digest of its points that does not depend on their order
 * @param settings a digest of what else it was installed with, never zero
 * @param order which permutation of the points, sorted by name, the device has, plus its firmware's revision times the
 *     number of permutations
 */
public record Nameplate(int points, int settings, BigInteger order) {
    /** From this revision on, firmware applies the value in a commit even if its prepare had another. */
    public static final int TAKES_NEWER_VALUES = 1;

    /** From this revision on, firmware speaks version 4 of the radio protocol, the oldest that is served. */
    public static final int SPEAKS_PROTOCOL_4 = 3;

    /** From this revision on, a snapshot can tell firmware that under a minute is left of a long hold. */
    public static final int TAKES_SHORT_REMAINDERS = 4;

    /** From this revision on, a snapshot can give firmware its events that never expire. */
    public static final int TAKES_LASTING_EVENTS = 5;

    /** From this revision on, firmware speaks version 5. */
    public static final int SPEAKS_PROTOCOL_5 = 6;

    /** From this revision on, firmware can be told after a power cut what is left of its long holds. */
    public static final int TAKES_TIMES_LEFT = 7;

    /** The most points of a radio device. Wired equipment with more has them sorted by name, so that its {@code order} stays small. */
    public static final int BOARD_POINTS = 32;

    private static final List<BigInteger> PERMUTATIONS = IntStream.rangeClosed(0, BOARD_POINTS)
            .mapToObj(count -> IntStream.rangeClosed(1, count)
                    .mapToObj(BigInteger::valueOf)
                    .reduce(BigInteger.ONE, BigInteger::multiply))
            .toList();

    private static final int SETTINGS_BITS = 16;
    private static final int SETTINGS_MASK = (1 << SETTINGS_BITS) - 1;

    /** All that a device and the site must agree on about one point. */
    public record Rating(
            String name,
            String role,
            String type,
            @Nullable BigDecimal min,
            @Nullable BigDecimal max,
            long expiresMs) {
        private String text() {
            return String.join("\t", name, role, type, plain(min), plain(max), Long.toString(expiresMs));
        }
    }

    /** Of a device that has these points, in this order. */
    public static Nameplate of(List<Rating> points, int settings) {
        List<String> unused =
                new ArrayList<>(points.stream().map(Rating::name).sorted().toList());
        BigInteger order = BigInteger.ZERO;
        BigInteger weight = BigInteger.ONE;
        for (Rating point : points) {
            int choice = unused.indexOf(point.name());
            order = order.add(weight.multiply(BigInteger.valueOf(choice)));
            weight = weight.multiply(BigInteger.valueOf(unused.size()));
            unused.remove(choice);
        }
        return new Nameplate(digest(points.stream().map(Rating::text).sorted()), settings, order);
    }

    /** The digest of a device's settings. {@code deadbands} has {@link #deadband} for each point, in any order. */
    public static int settings(long wakePeriodMs, boolean onDemand, double allowanceUa, List<String> deadbands) {
        Stream<String> own = Stream.of(wakePeriodMs + " " + onDemand + " " + plain(BigDecimal.valueOf(allowanceUa)));
        return Math.floorMod(
                        digest(Stream.concat(
                                own,
                                deadbands.stream()
                                        .filter(text -> !text.isEmpty())
                                        .sorted())),
                        SETTINGS_MASK)
                + 1;
    }

    public static String deadband(String point, @Nullable BigDecimal deadband) {
        return deadband == null ? "" : point + "\t" + plain(deadband);
    }

    /** Reads what {@link #toValue} gave. Anything else gives the nameplate of no real device. */
    public static Nameplate of(Value value) {
        BigInteger bits = value instanceof Value.Decimal decimal
                ? decimal.number().toBigInteger().abs()
                : BigInteger.ZERO;
        return new Nameplate(
                bits.intValue(),
                bits.shiftRight(Integer.SIZE).intValue() & SETTINGS_MASK,
                bits.shiftRight(Integer.SIZE + SETTINGS_BITS));
    }

    /** As one number, which the radio and the gateway carry without knowing its parts. */
    public Value toValue() {
        long digests = (long) settings << Integer.SIZE | Integer.toUnsignedLong(points);
        return Value.of(
                new BigDecimal(order.shiftLeft(Integer.SIZE + SETTINGS_BITS).or(BigInteger.valueOf(digests))));
    }

    /** A reader that knows nothing of revisions still finds the same order. */
    public Nameplate withRevision(int revision, int pointCount) {
        return new Nameplate(
                points, settings, order.add(permutations(pointCount).multiply(BigInteger.valueOf(revision))));
    }

    public boolean hasRevision(int least, int pointCount) {
        return order.divide(permutations(pointCount)).compareTo(BigInteger.valueOf(least)) >= 0;
    }

    private static BigInteger permutations(int count) {
        return PERMUTATIONS.get(Math.min(count, BOARD_POINTS));
    }

    /** For each of the device's indexes, the place in {@code names} of its point. They are the names of its points. */
    public int[] placesIn(List<String> names) {
        List<String> unused = new ArrayList<>(names.stream().sorted().toList());
        int[] places = new int[names.size()];
        BigInteger rest = order.mod(permutations(places.length));
        for (int index = 0; index < places.length; index++) {
            BigInteger[] split = rest.divideAndRemainder(BigInteger.valueOf(unused.size()));
            places[index] = names.indexOf(unused.remove(split[1].intValue()));
            rest = split[0];
        }
        return places;
    }

    private static int digest(Stream<String> lines) {
        CRC32 crc = new CRC32();
        crc.update(lines.collect(Collectors.joining("\n")).getBytes(UTF_8));
        return (int) crc.getValue();
    }

    private static String plain(@Nullable BigDecimal number) {
        return number == null ? "" : number.stripTrailingZeros().toPlainString();
    }
}
