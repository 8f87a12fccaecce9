package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.platform.VirtualClock;
import org.rouse.record.MemoryRecorder;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.wire.Frame;

/** Run by checks/ns-3/run, which builds the other side. */
@EnabledIfSystemProperty(named = "ns3", matches = ".+")
class Ns3ComparisonTest {
    private static final int DEVICES = 20;
    private static final int FRAMES = 12_000;
    private static final int HEADER_BYTES = 36;
    private static final long NEVER = Long.MAX_VALUE;
    /** Three standard errors of the difference between two shares of this many frames. */
    private static final double CHANCE = 0.02;

    private static final Antenna.Sender POWERED = new Antenna.Sender() {
        @Override
        public boolean isHeard() {
            return true;
        }

        @Override
        public void sent(boolean left) {}
    };

    private record Sending(long atUs, int device) {}

    @BeforeAll
    static void printHeading() {
        System.out.println("| hops | payload | at once | offered | delivered | ns-3 | p50 / p99, ms | ns-3 |");
        System.out.println("|---|---|---|---|---|---|---|---|");
    }

    /** {@code atOnce} devices send at the same instant, as after a wake call. The load is airtime, if nothing were lost. */
    @ParameterizedTest
    @CsvSource({
        "1, 10, 1, 0.05",
        "1, 10, 1, 0.2",
        "1, 10, 1, 0.4",
        "1, 10, 1, 0.8",
        "1, 97, 1, 0.4",
        "3, 10, 1, 0.2",
        "3, 10, 1, 0.6",
        "1, 10, 4, 0.1",
        "3, 10, 4, 0.2",
        "1, 10, 20, 0.1"
    })
    void byNoTimeHasOursDeliveredMoreThanNs3(int hops, int payloadBytes, int atOnce, double load, @TempDir Path folder)
            throws IOException, InterruptedException {
        double meanGapUs = FrameFormat.CSMA.airtimeUs(ProbedCell.frame(payloadBytes)) * atOnce * hops / load;
        List<Sending> traffic = traffic(atOnce, meanGapUs);
        long[] ours = ourDelaysUs(traffic, hops, payloadBytes);
        long[] theirs = ns3DelaysUs(traffic, hops, payloadBytes, folder);
        Arrays.sort(ours);
        Arrays.sort(theirs);

        System.out.printf(
                Locale.ROOT,
                "| %d | %d | %d | %.0f%% | %.1f%% | %.1f%% | %s | %s |%n",
                hops,
                payloadBytes,
                atOnce,
                100 * load,
                100.0 * delivered(ours) / FRAMES,
                100.0 * delivered(theirs) / FRAMES,
                spread(ours),
                spread(theirs));
        assertThat(delivered(theirs)).isPositive();
        int slack = (int) (CHANCE * FRAMES);
        for (int rank = slack; rank < FRAMES; rank++) {
            assertThat(ours[rank]).as("the delay of rank %d", rank).isGreaterThanOrEqualTo(theirs[rank - slack]);
        }
    }

    private static List<Sending> traffic(int atOnce, double meanGapUs) {
        SplittableRandom random = new SplittableRandom(1);
        List<Sending> traffic = new ArrayList<>();
        long atUs = ProbedCell.SECOND_US;
        while (traffic.size() < FRAMES) {
            atUs += (long) (meanGapUs * random.nextExponential());
            int first = random.nextInt(DEVICES);
            for (int next = 0; next < atOnce; next++) {
                traffic.add(new Sending(atUs, (first + next) % DEVICES));
            }
        }
        return traffic;
    }

    private static long[] ourDelaysUs(List<Sending> traffic, int hops, int payloadBytes) {
        long[] delaysUs = noneDelivered();
        VirtualClock clock = new VirtualClock(0);
        Agenda agenda = new Agenda(clock);
        SimulatedAir air = new SimulatedAir(
                agenda, Settings.Radio.DEFAULT.contended(0), 1, new SplittableRandom(2), (frame, hop) -> {
                    int index = (int) frame.counter();
                    delaysUs[index] = clock.nowUs() - traffic.get(index).atUs();
                });
        List<SimulatedAir.Place> places = IntStream.range(0, DEVICES)
                .mapToObj(device ->
                        air.addPlace(device, new Link(hops, 0), new PathLog("", () -> 0, new MemoryRecorder())))
                .toList();
        for (int index = 0; index < FRAMES; index++) {
            Sending sending = traffic.get(index);
            Frame frame = new Frame(sending.device(), index, 0, new byte[payloadBytes]);
            agenda.at(sending.atUs(), () -> places.get(sending.device()).send(frame, POWERED));
        }
        clock.advance(traffic.get(FRAMES - 1).atUs() + ProbedCell.SECOND_US);
        return delaysUs;
    }

    private static long[] ns3DelaysUs(List<Sending> traffic, int hops, int payloadBytes, Path folder)
            throws IOException, InterruptedException {
        List<String> input = new ArrayList<>(List.of(DEVICES + " " + hops + " " + (HEADER_BYTES + payloadBytes)));
        traffic.forEach(sending -> input.add(sending.atUs() + " " + sending.device()));
        Path output = folder.resolve("output");
        Path errors = folder.resolve("errors");
        Process ns3 = new ProcessBuilder(System.getProperty("ns3"))
                .redirectInput(Files.write(folder.resolve("input"), input).toFile())
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start();
        int code = ns3.waitFor();
        assertThat(code).as(Files.readString(errors)).isZero();
        long[] delaysUs = noneDelivered();
        for (String line : Files.readAllLines(output)) {
            String[] fields = line.split(" ", 2);
            int index = Integer.parseInt(fields[0]);
            delaysUs[index] = Long.parseLong(fields[1]) - traffic.get(index).atUs();
        }
        return delaysUs;
    }

    private static long[] noneDelivered() {
        long[] delaysUs = new long[FRAMES];
        Arrays.fill(delaysUs, NEVER);
        return delaysUs;
    }

    private static int delivered(long[] delaysUs) {
        return (int) Arrays.stream(delaysUs).filter(delayUs -> delayUs != NEVER).count();
    }

    /** Among the frames that arrived. */
    private static String spread(long[] sortedUs) {
        int count = delivered(sortedUs);
        return String.format(Locale.ROOT, "%.1f / %.1f", sortedUs[count / 2] / 1e3, sortedUs[count * 99 / 100] / 1e3);
    }
}
