package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.rouse.coordinator.Coordinator;
import org.rouse.gateway.Protocol;
import org.rouse.hardware.Flash;
import org.rouse.hardware.LockObserver;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.VirtualClock;
import org.rouse.record.DeviceLine;
import org.rouse.record.MemoryRecorder;
import org.rouse.replication.LogSizes;
import org.rouse.rules.Names;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.simulation.play.Play;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;

/** A site on a virtual clock, with what an operator can do to it and see of it. Every device is one lossy hop away. */
class OperatedCampus {
    final SimulatedCampus campus;
    final VirtualClock clock;
    private final MemoryRecorder recorder = new MemoryRecorder();
    private final Site site;
    private int keys;

    OperatedCampus(SiteFiles files, Instant start, Map<String, CellSecret> secrets, LongFunction<Flash> flash) {
        clock = new VirtualClock(start.toEpochMilli() * 1000);
        site = SiteLoader.loadStored(files);
        Map<String, Link> links = new HashMap<>();
        site.devices().forEach(device -> links.put(device.name(), new Link(1, 0.1)));
        campus = new SimulatedCampus(
                clock,
                new Scenario(files, site, Settings.of(1, Duration.ZERO, Duration.ZERO), links, List.of(), List.of()),
                Protocol.WAKE_AWARE,
                LogSizes.DEFAULT,
                recorder,
                LockObserver.NONE,
                seen -> {},
                secrets,
                flash);
    }

    void sample(String device, String point, Value value) {
        stimulate(device, point, value);
        pass(5);
    }

    void stimulate(String device, String point, Value value) {
        campus.cell(requireNonNull(site.device(device)).cell())
                .devices()
                .stimulate(new Stimulus(1, 0, device, point, value, List.of()));
    }

    void pass(int seconds) {
        clock.advance(seconds * 1_000_000L);
    }

    <T> T await(CompletableFuture<T> answer) {
        for (int step = 0; step < 6_000 && !answer.isDone(); step++) {
            clock.advance(10_000);
        }
        assertThat(answer).isDone();
        return answer.join();
    }

    Coordinator node() {
        return campus.node(Play.coordinator(1)).orElseThrow();
    }

    ShardReply ask(String building, ShardRequest.Builder request) {
        return await(campus.request(building, request.build()));
    }

    Answer lookUp(String key) {
        return ask("b1", ShardRequest.newBuilder().setLookUp(key)).getAnswer();
    }

    Answer submit(String building, Urgency urgency, String lines) {
        Answer answer = await(send(building, "new-" + ++keys, urgency, lines)).getAnswer();
        pass(5);
        return answer;
    }

    CompletableFuture<ShardReply> send(String building, String key, Urgency urgency, String lines) {
        Submit.Builder submit = Submit.newBuilder()
                .setKey(key)
                .setLines(lines)
                .setDeadlineMs(10_000)
                .setUrgency(urgency);
        return campus.request(
                building, ShardRequest.newBuilder().setSubmit(submit).build());
    }

    List<String> tuples(String bag) {
        ShardRequest.Builder read =
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag(bag));
        return ask(Names.building(bag), read).getContents().getBags(0).getEntriesList().stream()
                .map(entry -> Protos.tuple(entry.getTuple()).toString())
                .toList();
    }

    /** Simulated outputs begin at their initial values, so a device that boots drives them to where its flash says. */
    List<String> moves(String device) {
        return lines(DeviceLine.Event.ACT)
                .filter(act -> act.device().equals(device))
                .map(act -> String.valueOf(act.tuple()))
                .toList();
    }

    Stream<DeviceLine> lines(DeviceLine.Event event) {
        return recorder.lines().stream()
                .filter(DeviceLine.class::isInstance)
                .map(DeviceLine.class::cast)
                .filter(line -> line.event() == event);
    }
}
