package org.rouse.verification.history;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;

/** When each building's log said that a device took no commands. {@link Troubles} has what really was so. */
public final class Absences {
    private static final String OUT_OF_SERVICE = "out-of-service";

    private final Map<String, List<RecordLine.Health>> byDevice;
    private final long slackUs;

    Absences(List<RecordLine.Health> lines, long slackUs) {
        this.slackUs = slackUs;
        byDevice = lines.stream()
                .sorted(comparingLong(RecordLine.Health::atUs))
                .collect(Collectors.groupingBy(RecordLine.Health::device));
    }

    public Spans of(String device) {
        return when(device, line -> !line.state().equals("ok") && !line.state().equals("low-battery"));
    }

    /** When an operator's word let all commands go ahead without the device. */
    public Spans waived(String device) {
        return when(device, RecordLine.Health::leaveOut);
    }

    /** When later stages stop waiting for these ops of one device, which the commit has sent: once they are applied, or may be left behind. */
    public long passedUs(List<RecordedOp> ops, Commit sender, long appliedUs) {
        String device = ops.get(0).bag();
        boolean areAble = ops.stream().allMatch(op -> op.ifAble() || op.preempts() || !op.writes());
        return (areAble ? of(device) : waived(device))
                .spans().stream()
                        .filter(away -> away.toUs() >= sender.decidedUs() - slackUs)
                        .mapToLong(away -> Math.max(away.fromUs(), sender.decidedUs()))
                        .reduce(appliedUs, Math::min);
    }

    public Spans outOfService(String device) {
        return when(device, line -> line.state().equals(OUT_OF_SERVICE));
    }

    /** The times out of service, which keep transactions from a device as a fault does. */
    List<FaultLine> asFaults() {
        List<FaultLine> faults = new ArrayList<>();
        for (String device : byDevice.keySet()) {
            for (Spans.Span span : outOfService(device).spans()) {
                faults.add(new FaultLine(span.fromUs(), false, OUT_OF_SERVICE, FaultLine.Target.DEVICE, device));
                faults.add(new FaultLine(span.toUs(), true, OUT_OF_SERVICE, FaultLine.Target.DEVICE, device));
            }
        }
        return faults;
    }

    private Spans when(String device, Predicate<RecordLine.Health> test) {
        List<RecordLine.Health> lines = byDevice.getOrDefault(device, List.of());
        List<Spans.Span> spans = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            if (test.test(lines.get(index))) {
                long toUs = index + 1 < lines.size() ? lines.get(index + 1).atUs() : Spans.FOREVER_US;
                spans.add(new Spans.Span(lines.get(index).atUs(), toUs));
            }
        }
        return new Spans(spans);
    }
}
