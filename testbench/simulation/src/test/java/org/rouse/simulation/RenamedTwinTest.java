package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.tuples.Value;

/** A site whose rooms and templates are renamed, swapped and rolled back does what its unedited twin does. */
class RenamedTwinTest {
    private static final List<String> ROOMS = List.of("b1/r-a", "b1/r-b", "b1/r-c");
    private static final List<String> OUTPUTS = List.of("fan", "vent", "lamp", "horn");
    private static final String RULES = """
            bag b2/log
            rule purge-N for z in b1/r-*; when; rd {z}/co2 ("v", > 1000); do; put {z}/fan ("v", 1); end
            rule mean-N for z in b1/r-*; when; if avg of {z}/co* ("v") > 1000; do; put {z}/vent ("v", 1); end
            rule slow-N for z in b1/r-*; when for 150s; rd {z}/co2 ("v", > 1000); do; put {z}/lamp ("v", 1); end
            rule rare-N for z in b1/r-*; at most every 270s
              when; rd {z}/co2 ("v", > 1000); none health ("{z}/co2", "silent"); do; put {z}/horn ("v", 1); end
            rule any-N; when; rd any b1/r-*/co2 ("v", > 1000); do; put b2/log (1); end
            """;

    /** It knows each room by the name that its hardware had at first. */
    private static final class Plant {
        final EditedCampus site = new EditedCampus(points(ROOMS), RULES.replace("-N", "-0"));
        List<String> names = ROOMS;
        int generation;

        void edit(List<String> newNames, int newGeneration) {
            names = newNames;
            generation = newGeneration;
            Map<String, String> units = new HashMap<>();
            for (int room = 0; room < ROOMS.size(); room++) {
                for (String device : List.of("co2", "fan", "vent", "lamp", "horn")) {
                    units.put(names.get(room) + "/" + device, ROOMS.get(room) + "/" + device);
                }
            }
            site.apply(points(names), RULES.replace("-N", "-" + generation), units);
        }

        void killTheLeader() {
            String leader = site.ask("b1", ShardRequest.newBuilder().setStatus(true))
                    .getStatus()
                    .getLeader();
            site.campus.fault(Target.COORDINATOR, leader, Action.KILL, true);
            site.pass(2);
            site.campus.fault(Target.COORDINATOR, leader, Action.KILL, false);
        }

        void disable(int room, long forMs) {
            String rule = "purge-" + generation + (room == 0 ? "" : ":" + names.get(room));
            site.ask(
                    "b1",
                    ShardRequest.newBuilder()
                            .setDisable(Disable.newBuilder().setRule(rule).setForMs(forMs)));
        }

        /** Says which outputs are on, and turns them off, so that every firing shows. */
        List<String> collect() {
            List<String> seen = new ArrayList<>(site.tuples("b2/log"));
            List<String> lines = new ArrayList<>();
            for (int room = 0; room < ROOMS.size(); room++) {
                for (String output : OUTPUTS) {
                    String device = names.get(room) + "/" + output;
                    if (site.tuples(device).contains("(\"v\", 1)")) {
                        seen.add(ROOMS.get(room) + "/" + output);
                        lines.add("put " + device + " (\"v\", 0)");
                    }
                }
            }
            if (!lines.isEmpty()) {
                site.commit(String.join("; ", lines));
            }
            return seen;
        }
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("rouse.renames.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void renamesChangeNoFiring(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Plant twin = new Plant();
        Plant edited = new Plant();
        for (int step = 0; step < 16; step++) {
            int room = random.nextInt(ROOMS.size());
            Value reading = Value.of(random.nextInt(3) == 0 ? 400 : 1500);
            int ordered = random.nextInt(4 * ROOMS.size());
            long forMs = random.nextBoolean() ? 0 : 3_600_000;
            for (Plant plant : List.of(twin, edited)) {
                if (ordered < ROOMS.size()) {
                    plant.disable(ordered, forMs);
                }
                plant.site.sample(ROOMS.get(room) + "/co2", "v", reading);
                plant.site.pass(10);
            }
            assertThat(edited.collect()).as("before edit %d", step).isEqualTo(twin.collect());
            List<String> names = new ArrayList<>(List.of("b1/r-a", "b1/r-b", "b1/r-c", "b1/r-d"));
            Collections.shuffle(names, new Random(random.nextLong()));
            edited.edit(random.nextInt(4) == 0 ? edited.names : names.subList(0, ROOMS.size()), random.nextInt(2));
            if (step == 7) {
                edited.killTheLeader();
                twin.killTheLeader();
            }
            twin.site.pass(45);
            edited.site.pass(45);
            assertThat(edited.collect()).as("after edit %d", step).isEqualTo(twin.collect());
        }
    }

    private static String points(List<String> rooms) {
        return rooms.stream()
                .map(room -> room + "/co2,v,sensor,number,,400,\n"
                        + OUTPUTS.stream()
                                .map(output -> room + "/" + output + ",v,actuator,number,,0,\n")
                                .collect(Collectors.joining()))
                .collect(Collectors.joining());
    }
}
