package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Rule;
import org.rouse.tuples.Pattern;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Stretch;

/**
 * The time in which a commit saw its match, which places it among the rule's matches. Its decision does not: the room may have changed
 * by then.
 *
 * @param fromUs when all that it read was in place
 * @param votedUs when the first of the bags of its {@code when} vouched for that. A change after it may have gone unseen
 */
record Witness(long fromUs, long votedUs) {
    static Witness of(History history, Rule rule, Commit commit) {
        Rule followed = Followed.by(commit, rule);
        Binding binding = Binding.of(followed.lines(), commit);
        long fromUs = -Spans.FOREVER_US;
        long votedUs = Spans.FOREVER_US;
        for (int index = 0; index < followed.when().size(); index++) {
            RecordedOp op = binding.ops().get(index);
            BagHistory bag = op == null ? null : history.bag(op.bag());
            if (op != null && bag != null) {
                long vouchedUs = vouchedUs(history, commit, bag);
                votedUs = Math.min(votedUs, vouchedUs);
                boolean absent = op.verb() == RecordedOp.Verb.NONE;
                long sinceUs = !absent
                        ? cameUs(history, bag, op)
                        : bag.device() != null ? vouchedUs : emptiedUs(bag, history.pattern(op), commit);
                fromUs = Math.max(fromUs, sinceUs);
            }
        }
        return new Witness(fromUs, Math.min(votedUs, commit.decidedUs()));
    }

    /**
     * How many matches of each stretch have surely committed. A commit that saw its lines just as they ended goes to the stretch before, and
     * one that may be a repeat adds none.
     */
    static int[] commitsIn(List<Stretch> stretches, History history, Rule rule) {
        int[] commits = new int[stretches.size()];
        for (Commit commit : history.firings(rule)) {
            long seenUs = of(history, rule, commit).fromUs();
            int begun = Times.countUpTo(stretches, stretch -> stretch.begin().atUs(), seenUs);
            if (begun > 0
                    && (commits[begun - 1] == 0 || !commit.attempt().doubt().mayBeRepeat())) {
                commits[begun - 1]++;
            }
        }
        return commits;
    }

    /** A store bag is checked at the decision itself. */
    private static long vouchedUs(History history, Commit commit, BagHistory bag) {
        CommittedPart part = history.part(commit.attempt().txn(), bag.name());
        if (part == null) {
            return commit.decidedUs();
        }
        return part.lock() == null ? commit.begunUs() : part.lock().taken().atUs();
    }

    private static long emptiedUs(BagHistory bag, Pattern pattern, Commit commit) {
        return bag.lives().stream()
                .filter(life -> pattern.fits(life.tuple()))
                .flatMap(life -> Stream.ofNullable(life.remover()))
                .filter(remover -> remover.index() < commit.index())
                .mapToLong(Commit::decidedUs)
                .max()
                .orElse(-Spans.FOREVER_US);
    }

    /** A sensor that boots samples its room again. With a deadband, that may be the first time that it takes the value for a reading. */
    private static long readAgainUs(DeviceHistory device, DeviceLine publish) {
        if (!device.interrupted() || publish.row() == 0) {
            return -Spans.FOREVER_US;
        }
        return device.samples(DeviceHistory.point(publish.tuple())).stream()
                .filter(sample -> sample.row() == publish.row() && sample.atUs() <= publish.atUs())
                .mapToLong(DeviceLine::atUs)
                .max()
                .orElse(-Spans.FOREVER_US);
    }

    private static long cameUs(History history, BagHistory bag, RecordedOp op) {
        if (bag.isSensed(op)) {
            DeviceHistory device = requireNonNull(bag.device());
            DeviceLine read = device.published(op.id());
            return read == null ? -Spans.FOREVER_US : Math.max(history.takenUs(read), readAgainUs(device, read));
        }
        Life life = bag.life(op);
        return life == null || life.putter() == null
                ? -Spans.FOREVER_US
                : life.putter().decidedUs();
    }
}
