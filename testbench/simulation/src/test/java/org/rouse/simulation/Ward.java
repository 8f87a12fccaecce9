package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.rouse.gateway.Protocol;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Tuple;
import org.rouse.verification.Verifier;
import org.rouse.verification.checks.Violation;

/** A scenario of a few devices in two buildings, made from the rules and stimuli that a test is about. */
final class Ward {
    final Scenario scenario;
    final RunRecord record;

    /** The statuses of all shards at each of the seconds that were asked for. */
    private final Map<Integer, List<ShardStatus>> statuses = new HashMap<>();

    /** Plays it, and insists that every promise held. Stimuli are rows without the last column. */
    Ward(Path folder, String rules, String stimuli, String settings, int... statusAtS) throws IOException {
        this(folder, rules, stimuli, settings, "", campus -> {}, statusAtS);
        assertThat(violations()).isEmpty();
    }

    Ward(
            Path folder,
            String rules,
            String stimuli,
            String settings,
            String requests,
            Consumer<SimulatedCampus> atZero,
            int... statusAtS)
            throws IOException {
        Files.createDirectories(folder.resolve("site/rules"));
        Files.writeString(folder.resolve("site/gateways.csv"), "gateway,backup\nb1/gw,\nb2/gw,\n");
        Files.writeString(folder.resolve("site/devices.csv"), """
    device,gateway,wake_period_s,on_demand,out_of_service,kind
    b1/ward/smoke-1,b1/gw,5,yes,,
    b1/ward/smoke-2,b1/gw,5,yes,,
    b1/ward/smoke-3,b1/gw,5,yes,yes,
    b1/ward/temp,b1/gw,5,yes,,
    b1/ward/reader,b1/gw,5,yes,,
    b1/ward/fan-1,b1/gw,5,yes,,exhaust
    b1/ward/fan-2,b1/gw,5,yes,,supply
    b1/ward/fan-3,b1/gw,5,yes,yes,exhaust
    b2/hall/smoke-1,b2/gw,5,yes,,
    b2/hall/sign,b2/gw,5,yes,,
    """);
        Files.writeString(folder.resolve("site/points.csv"), """
    device,point,role,type,initial,deadband
    b1/ward/smoke-1,smoke,sensor,number,0,
    b1/ward/smoke-2,smoke,sensor,number,0,
    b1/ward/smoke-3,smoke,sensor,number,9,
    b1/ward/temp,celsius,sensor,number,20,0.5
    b1/ward/reader,badge,event,number,,
    b1/ward/fan-1,speed,actuator,number,0,
    b1/ward/fan-2,speed,actuator,number,0,
    b1/ward/fan-3,speed,actuator,number,0,
    b2/hall/smoke-1,smoke,sensor,number,0,
    b2/hall/sign,shows,actuator,number,0,
    """);
        Files.writeString(folder.resolve("site/rules/ward.rules"), rules);
        Files.writeString(
                folder.resolve("links.csv"),
                "device,hops,loss\n"
                        + SiteLoader.load(SiteFiles.read(folder.resolve("site"))).devices().stream()
                                .map(device -> device.name() + ",2,0.1\n")
                                .collect(Collectors.joining()));
        Files.writeString(
                folder.resolve("stimuli.csv"), "at_ms,device,point,value,expects\n" + stimuli.replace("\n", ",\n"));
        Files.writeString(folder.resolve("requests.jsonl"), requests);
        Files.writeString(folder.resolve("scenario.yaml"), "seed: 1\nwarmup: 0s\n" + settings);
        scenario = ScenarioFolder.load(folder);
        record = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> {
            atZero.accept(campus);
            for (int second : statusAtS) {
                campus.loop().after(second * 1_000_000L, () -> campus.shards()
                        .thenAccept(shards -> statuses.put(second, shards))
                        .isDone());
            }
        });
    }

    List<Violation> violations() {
        return Verifier.verify(scenario, record).violations();
    }

    List<Attempt> commits(String rule) {
        return record.transactions().stream()
                .filter(attempt -> attempt.committed() && rule.equals(attempt.rule()))
                .toList();
    }

    List<Long> secondsOf(String rule) {
        return commits(rule).stream()
                .map(attempt -> attempt.decidedUs() / 1_000_000)
                .toList();
    }

    /** Where the device's outputs went after time 0, and in which second. */
    List<String> moves(String device) {
        return record.devices().stream()
                .filter(line ->
                        line.event() == DeviceLine.Event.ACT && line.device().equals(device) && line.atUs() > 0)
                .map(line -> requireNonNull(line.tuple()).get(1) + " at " + line.atUs() / 1_000_000)
                .toList();
    }

    /** A bag at the end of the run. */
    List<String> bag(String name) {
        return record.bags().stream()
                .filter(bag -> bag.bag().equals(name))
                .flatMap(bag -> bag.tuples().stream())
                .map(Tuple::toString)
                .toList();
    }

    /** As "kind subject", apart from the standing ones about devices that are out of service. */
    List<String> alarmsAt(int second) {
        return requireNonNull(statuses.get(second)).stream()
                .flatMap(status -> status.getAlarmsList().stream())
                .filter(alarm -> !alarm.getKind().equals("out-of-service"))
                .map(alarm -> alarm.getKind() + " " + alarm.getSubject())
                .toList();
    }

    /** The checks that fail if the record is judged after one text in the scenario's file is replaced. */
    List<String> violationsIf(Path folder, String file, String text, String replacement) throws IOException {
        String before = Files.readString(folder.resolve(file));
        assertThat(before).contains(text);
        Files.writeString(folder.resolve(file), before.replace(text, replacement));
        Scenario changed = ScenarioFolder.load(folder);
        Files.writeString(folder.resolve(file), before);
        return failedChecks(changed, record);
    }

    /** The checks that fail on a record with these lines in place of its own. */
    List<String> violationsWith(List<Attempt> transactions, List<RecordLine.Bag> bags) {
        return violationsWith(record.devices(), transactions, bags);
    }

    List<String> violationsWithout(Predicate<DeviceLine> dropped) {
        return violationsWith(
                record.devices().stream().filter(dropped.negate()).toList(), record.transactions(), record.bags());
    }

    List<String> violationsWith(List<DeviceLine> devices, List<Attempt> transactions, List<RecordLine.Bag> bags) {
        return failedChecks(scenario, recordWith(devices, transactions, bags));
    }

    RunRecord recordWith(List<DeviceLine> devices, List<Attempt> transactions, List<RecordLine.Bag> bags) {
        return new RunRecord(
                record.run(),
                record.uncertaintyUs(),
                devices,
                transactions,
                record.answers(),
                bags,
                record.energy(),
                record.faults(),
                record.extras());
    }

    private static List<String> failedChecks(Scenario scenario, RunRecord record) {
        return Verifier.verify(scenario, record).violations().stream()
                .map(Violation::check)
                .distinct()
                .toList();
    }
}
