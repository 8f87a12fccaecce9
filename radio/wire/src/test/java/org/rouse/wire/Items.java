package org.rouse.wire;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Random items of every kind, with fields of every width. */
final class Items {
    private final Random random;

    Items(long seed) {
        random = new Random(seed);
    }

    <T> List<T> some(int least, int most, Supplier<T> one) {
        return Stream.generate(one).limit(random.nextInt(least, most + 1)).toList();
    }

    Downlink downlink() {
        int device = random.nextBoolean() ? 5 : natural();
        return switch (random.nextInt(18)) {
            case 0 -> new Downlink.Commit(device, number(), ack(), null);
            case 1 -> new Downlink.Release(device, number(), random.nextBoolean());
            case 2 -> new Downlink.Floor(device, number());
            case 3 -> new Downlink.Logged(device, natural(), number());
            case 4 -> new Downlink.Commit(device, number(), ack(), value());
            case 14 ->
                new Downlink.Commit(
                        device,
                        number(),
                        ack(),
                        random.nextBoolean() ? null : value(),
                        new Downlink.StageAge(
                                random.nextBoolean(), random.nextBoolean(), natural(), natural() - 1L, natural()));
            case 5 ->
                random.nextBoolean()
                        ? new Downlink.Briefing(device, natural(), brief())
                        : new Downlink.Heed(device, natural());
            case 6 -> random.nextBoolean() ? new Downlink.Rest(device) : new Downlink.Turn(device, random.nextInt(20));
            case 7 ->
                random.nextBoolean()
                        ? new Downlink.Attend(device, natural(), natural(), natural(), natural() % 2 == 0)
                        : new Downlink.Copies(device, natural());
            case 8 -> random.nextBoolean() ? new Downlink.Ping(device) : new Downlink.Spacing(device, natural());
            case 9 ->
                Downlink.ShortOutcome.of(
                        device, number(), random.nextBoolean(), random.nextBoolean() ? null : value(), number());
            case 10 -> new Downlink.Groups(device, some(0, 4, random::nextInt));
            case 11 ->
                new Downlink.Challenge(
                        device, random.nextLong(), random.nextInt(), random.nextInt(2) * random.nextInt(60_000));
            case 12 -> welcome(device, 2);
            case 13 -> new Downlink.Rejoin(device, natural());
            default -> prepare(device, 3);
        };
    }

    Downlink prepare(int device, int mostOps) {
        Hints hints =
                random.nextBoolean() ? Hints.PLAIN : new Hints(random.nextBoolean(), random.nextInt(1, 5), natural());
        return new Downlink.Prepare(device, number(), number(), natural(), some(1, mostOps, this::op), hints);
    }

    Downlink welcome(int device, int mostTuples) {
        List<Downlink.Held> tuples = some(
                0,
                mostTuples,
                () -> new Downlink.Held(
                        random.nextInt(20),
                        random.nextLong(),
                        value(),
                        random.nextInt(5),
                        owner(),
                        random.nextInt(2) * natural()));
        return new Downlink.Welcome(
                device, random.nextLong(), random.nextInt(1, 1000), number(), some(0, 4, this::natural), tuples);
    }

    Uplink uplink() {
        return switch (random.nextInt(9)) {
            case 8 ->
                new Uplink.Sample(
                        number(), Uplink.Sample.Kind.BOOT, 0, random.nextBoolean() ? null : value(), false, number());
            case 0 ->
                new Uplink.Sample(
                        number(), Uplink.Sample.Kind.READING, natural(), value(), random.nextBoolean(), number());
            case 1 ->
                new Uplink.Sample(
                        number(),
                        List.of(Uplink.Sample.Kind.values()).get(random.nextInt(2, 5)),
                        natural(),
                        null,
                        false,
                        number());
            case 2 -> random.nextBoolean() ? new Uplink.Applied(number()) : new Uplink.Over(number());
            case 7 -> new Uplink.Began(number(), number(), random.nextBoolean(), random.nextBoolean());
            case 3 -> new Uplink.Pong(natural(), natural(), random.nextBoolean());
            case 4 ->
                random.nextBoolean()
                        ? new Uplink.Grouped()
                        : new Uplink.Manner(random.nextBoolean(), random.nextBoolean());
            case 5 -> new Uplink.Vote(number(), Uplink.Answer.READY, natural(), number(), cover());
            default ->
                new Uplink.Vote(
                        number(),
                        List.of(Uplink.Answer.values()).get(random.nextInt(7)),
                        natural(),
                        random.nextBoolean() ? 3 : number());
        };
    }

    private Downlink.Ack ack() {
        return Downlink.Ack.BY_CODE.get(random.nextInt(3));
    }

    private Brief brief() {
        return new Brief(
                natural(),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                natural(),
                random.nextBoolean());
    }

    private Cover cover() {
        int point = random.nextInt(40);
        return switch (random.nextInt(4)) {
            case 0 -> new Cover.Reading(point, value());
            case 1 -> new Cover.Switch(point);
            default ->
                new Cover.Range(
                        point, random.nextBoolean() ? null : decimal(), random.nextBoolean() ? null : decimal());
        };
    }

    private Op op() {
        int point = random.nextInt(20);
        return switch (random.nextInt(8)) {
            case 0 -> new Op.Rd(point, condition());
            case 1 -> new Op.None(point, condition());
            case 2 -> new Op.Put(point, value());
            case 3 -> new Op.Get(point, value());
            case 4 -> new Op.RdEvent(point, number());
            case 5 -> new Op.Hold(point, random.nextInt(1, 5), owner(), value(), natural());
            case 6 -> new Op.Release(point, random.nextInt(1, 5), owner());
            default -> new Op.GetEvent(point, number());
        };
    }

    private Condition condition() {
        return switch (random.nextInt(4)) {
            case 0 -> Condition.ANY;
            case 1 -> new Condition.Within(decimal(), decimal());
            default -> new Condition.Compare(List.of(Relation.values()).get(random.nextInt(6)), value());
        };
    }

    private Value value() {
        return switch (random.nextInt(5)) {
            case 0 -> Value.of(random.nextBoolean());
            case 1 -> Value.of("é𝄞\"x".repeat(random.nextInt(3)));
            case 2 -> Value.of(random.nextInt(-5, 300));
            default -> Value.of(decimal());
        };
    }

    private BigDecimal decimal() {
        BigInteger digits = new BigInteger(random.nextInt(80), random);
        return new Value.Decimal(new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(4)))
                .number();
    }

    private int owner() {
        return random.nextInt(2) * random.nextInt();
    }

    private long number() {
        return random.nextLong() >>> random.nextInt(9, 64);
    }

    private int natural() {
        return random.nextInt() >>> random.nextInt(1, 32);
    }
}
