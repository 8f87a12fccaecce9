package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.tuples.Value;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Uplink;

/** A device with faulty firmware still has its keys, so its frames pass their tags whatever is in them. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LyingDeviceTest {
    private static final List<Long> NUMBERS =
            List.of(0L, 1L, 2L, 3L, 300L, (1L << 31) - 1, 1L << 32, (1L << 40) - 1, (1L << 55) - 1, Long.MAX_VALUE);

    private static final long PAST_ANY_FIRST_COUNT = DeviceLink.MAX_COUNT / 2;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void extremeNumbersFromOneDeviceDoNotStopItsCell(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 2, new Link(1, 0));
        cell.fault("a0", Fault.Action.KILL, true);
        DeviceLink link = cell.linkOf("a0");
        for (int count = 10_000; count < 15_000; count++) {
            if (count % 100 == 0) {
                cell.command(0, 1, count);
            }
            cell.hear(link.seal(1, PAST_ANY_FIRST_COUNT + count, List.of(oddItem()), false));
            cell.clock.advance(random.nextInt(20_000));
        }
        cell.runUntil(cell.command(1, 2, 1)::isApplied, 10 * SECOND);

        assertThat(cell.gateway.droppedFrames()).isBetween(1L, 4_000L);
    }

    private Uplink oddItem() {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextBoolean() ? new Uplink.Applied(odd()) : new Uplink.Over(odd());
            case 1 -> new Uplink.Pong(small(), small(), random.nextBoolean());
            case 2 -> new Uplink.Vote(odd(), pick(Uplink.Answer.values()), small(), odd());
            default -> {
                Uplink.Sample.Kind kind = pick(Uplink.Sample.Kind.values());
                Value value = kind == Uplink.Sample.Kind.READING ? Value.of(odd()) : null;
                yield new Uplink.Sample(odd(), kind, small(), value, random.nextBoolean(), odd());
            }
        };
    }

    private <T> T pick(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }

    private int small() {
        return (int) Math.min(odd(), Integer.MAX_VALUE);
    }

    private long odd() {
        return NUMBERS.get(random.nextInt(NUMBERS.size()));
    }
}
