package org.rouse.simulation.soak;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.platform.Loop;
import org.rouse.scenario.generation.Dice;
import org.rouse.shard.leading.ShardSender;
import org.rouse.simulation.SimulatedNetwork;

/**
 * Repeats, holds up and reorders the messages between shards. A shard asks again after a tenth of a second, so an
 * answer that is held up for longer crosses the repeat, and the next request follows on its heels.
 */
final class Crosstalk implements SimulatedNetwork.Meddler {
    private static final List<String> MAILBOXES = List.of(ShardSender.mailbox(""));
    private static final int LONGEST_MS = 440;

    private final Dice dice;
    private final Loop loop;
    private final double repeated;
    private final double overtaken;
    private final double heldUp;
    private final Map<String, Long> heldUntilUs = new HashMap<>();

    Crosstalk(Dice dice, Loop loop) {
        this.dice = dice;
        this.loop = loop;
        repeated = dice.pick(List.of(0.0, 0.05, 0.3));
        overtaken = dice.pick(List.of(0.0, 0.05, 0.3));
        heldUp = dice.pick(List.of(0.05, 0.3));
    }

    @Override
    public List<Long> delaysUs(String from, String mailbox) {
        if (MAILBOXES.stream().noneMatch(mailbox::startsWith)) {
            return UNTOUCHED;
        }
        String route = from + " " + mailbox;
        long delayUs = heldUntilUs.getOrDefault(route, Long.MIN_VALUE / 2) - loop.nowUs();
        if (delayUs < 0) {
            delayUs = dice.chance(heldUp) ? aWhileUs() : 0;
            heldUntilUs.put(route, loop.nowUs() + delayUs);
        }
        delayUs += dice.chance(overtaken) ? aWhileUs() : 0;
        return dice.chance(repeated) ? List.of(delayUs, delayUs + aWhileUs()) : List.of(delayUs);
    }

    private long aWhileUs() {
        return dice.between(1, LONGEST_MS) * 1_000L;
    }
}
