package org.rouse.simulation.wired;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.rouse.simulation.equipment.SimulatedValve.Event;

/** Checks what one valve over MQTT was sent, and itself sent, against the commits that name it. It knows nothing of stamps or topics. */
final class ValveJudge {
    /** A commit may follow the gateway's last look by so much, and a report may be so long on its way. */
    private static final long SLACK_US = 2_000_000;

    private ValveJudge() {}

    /** A committed put. Its {@code appliedUs} is the greatest long if it was never shown as applied. */
    record Put(int value, long begunUs, long committedUs, long appliedUs) {}

    /**
     * All that happened to a valve, in a run that ended with a long calm.
     *
     * @param reads the temperatures that commits rested on
     */
    record Story(
            List<Put> puts,
            List<Event> reads,
            List<Event> commands,
            List<Event> positions,
            List<Event> temperatures,
            List<Long> transmittedUs,
            long maxAgeUs,
            int endsAt) {}

    static List<String> findings(Story story) {
        List<String> findings = new ArrayList<>();
        for (Event command : story.commands) {
            if (story.puts.stream()
                    .noneMatch(put -> put.value == command.value()
                            && put.committedUs <= command.atUs()
                            && command.atUs() <= put.appliedUs)) {
                findings.add(at(command.atUs()) + "it was sent " + command.value() + ", which no commit owed it");
            }
        }
        for (Put put : story.puts) {
            if (story.transmittedUs.stream()
                    .noneMatch(us -> us >= put.begunUs - story.maxAgeUs - SLACK_US && us <= put.committedUs)) {
                findings.add(at(put.committedUs) + "a put committed, though it was unheard past its age");
            }
            if (put.appliedUs == Long.MAX_VALUE) {
                findings.add(at(put.committedUs) + "a put of " + put.value + " committed, and was never applied");
            } else if (between(story.positions, put.committedUs - SLACK_US, put.appliedUs)
                    .noneMatch(value -> value == put.value)) {
                findings.add(
                        at(put.appliedUs) + put.value + " was shown as applied, and the valve had not reported it");
            }
        }
        for (Event read : story.reads) {
            if (between(story.temperatures, read.atUs() - story.maxAgeUs - SLACK_US, read.atUs())
                    .noneMatch(value -> value == read.value())) {
                findings.add(at(read.atUs()) + "a commit read " + read.value()
                        + ", which it had not reported within its age");
            }
        }
        if (!story.puts.isEmpty() && story.puts.get(story.puts.size() - 1).value != story.endsAt) {
            findings.add("it ends at " + story.endsAt + ", which is not its last commit");
        }
        return findings;
    }

    private static IntStream between(List<Event> events, long fromUs, long toUs) {
        return events.stream()
                .filter(event -> event.atUs() >= fromUs && event.atUs() <= toUs)
                .mapToInt(Event::value);
    }

    private static String at(long us) {
        return "at " + OutputJudge.seconds(us) + " ";
    }
}
