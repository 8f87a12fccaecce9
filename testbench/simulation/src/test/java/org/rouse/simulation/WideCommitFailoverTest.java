package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.gateway.Protocol;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.verification.Verifier;

/** A leader dies while one rule holds locks on hundreds of devices, and then a gateway dies and never returns. */
class WideCommitFailoverTest {
    /** Nine tenths of them, which is when {@code locked} strikes, are more than 300. */
    private static final int DAMPERS = 336;

    private static final int CELLS = 3;
    private static final long SECOND_US = 1_000_000;

    @ParameterizedTest
    @CsvSource({"locked, 3", "locked, 5", "decided, 3", "decided, 5"})
    void allOrNothingIsAppliedEveryLockEndsAndLaterRulesCommit(String moment, int members, @TempDir Path folder)
            throws IOException {
        Scenario scenario = scenario(folder, moment, members);
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);

        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        long killedUs = record.faults().get(0).atUs();
        assertThat(record.faults()).hasSize(2);
        assertThat(lockedAt(record, killedUs)).hasSizeGreaterThanOrEqualTo(300);

        List<Attempt> attempts = record.transactions();
        assertThat(attempts.get(0).reason()).isEqualTo(moment.equals("locked") ? "failover" : null);
        List<Attempt> commits = attempts.stream().filter(Attempt::committed).toList();
        assertThat(commits).extracting(Attempt::rule).containsExactly("close", "open");
        // A heartbeat's call may draw a new "ready", which the second rule then takes as its vote.
        assertThat(lockedAt(record, killedUs + 30 * SECOND_US).values()).allSatisfy(lock -> {
            assertThat(lock.atUs()).isGreaterThan(commits.get(0).decidedUs());
            assertThat(lock.txn()).isEqualTo(commits.get(1).txn());
        });
        assertThat(lockedAt(record, Long.MAX_VALUE)).isEmpty();
        Map<String, Long> acts = record.devices().stream()
                .filter(line -> line.event() == DeviceLine.Event.ACT)
                .collect(Collectors.groupingBy(line -> String.valueOf(line.txn()), Collectors.counting()));
        assertThat(acts)
                .isEqualTo(Map.of(
                        commits.get(0).txn(), (long) DAMPERS, commits.get(1).txn(), (long) DAMPERS));
    }

    private static Map<String, DeviceLine> lockedAt(RunRecord record, long atUs) {
        Map<String, DeviceLine> locks = new HashMap<>();
        for (DeviceLine line : record.devices()) {
            if (line.atUs() <= atUs && line.event() == DeviceLine.Event.LOCK) {
                locks.put(line.device() + " " + line.number(), line);
            } else if (line.atUs() <= atUs && line.event() == DeviceLine.Event.UNLOCK) {
                locks.remove(line.device() + " " + line.number());
            }
        }
        return locks;
    }

    private static Scenario scenario(Path folder, String moment, int members) throws IOException {
        Files.createDirectories(folder.resolve("site/rules"));
        Files.writeString(
                folder.resolve("site/gateways.csv"), "gateway,backup\nb1/gw0,b1/gw1\nb1/gw1,b1/gw2\nb1/gw2,b1/gw0\n");
        Files.writeString(
                folder.resolve("site/devices.csv"),
                "device,gateway,wake_period_s,on_demand\nb1/alarm,b1/gw1,5,yes\n"
                        + dampers(index -> "b1/gw" + index % CELLS + ",10,yes"));
        Files.writeString(
                folder.resolve("site/points.csv"),
                "device,point,role,type,min,max,initial\nb1/alarm,smoke,sensor,number,0,2,0\n"
                        + dampers(index -> "position,actuator,number,0,100,50"));
        Files.writeString(
                folder.resolve("links.csv"),
                "device,hops,loss\nb1/alarm,1,0.1\n"
                        + dampers(index -> (index % 10 < 6 ? 1 : index % 10 < 9 ? 2 : 3) + ",0." + (10 + index % 11)));
        Files.writeString(folder.resolve("site/rules/smoke.rules"), """
                rule close
                  priority safety
                  deadline 20s
                when
                  rd b1/alarm ("smoke", 1)
                do
                  put b1/damper-* ("position", 0)
                end

                rule open
                  resets close
                  deadline 20s
                when
                  rd b1/alarm ("smoke", 2)
                do
                  put b1/damper-* ("position", 100)
                end
                """);
        Files.writeString(folder.resolve("stimuli.csv"), """
                at_ms,device,point,value,expects
                1000,b1/alarm,smoke,1,close
                40000,b1/alarm,smoke,2,open
                """);
        Files.writeString(folder.resolve("scenario.yaml"), """
                seed: 1
                warmup: 0s
                duration: 45s
                coordinators: %d
                replicas: %d
                faults:
                  - {when: %s close, do: kill, target: leader b1}
                  - {when: %s close, do: kill, target: gateway b1/gw0}
                """.formatted(members, members, moment, moment));
        return ScenarioFolder.load(folder);
    }

    private static String dampers(IntFunction<String> rest) {
        return IntStream.range(0, DAMPERS)
                .mapToObj(index -> "b1/damper-" + index + "," + rest.apply(index) + "\n")
                .collect(Collectors.joining());
    }
}
