package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.messages.proto.Urgency.COMFORT;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** An edit loses no left-out command, latch or operator's order, and the alarm of a left-out command stays true. */
class OwedThroughEditsTest {
    private static final String LAMP = "b1/lamp,v,actuator,number,,0,\n";
    private static final String FAN = "b1/fan,v,actuator,number,100,0,\n";
    private static final Map<String, String> SAME_UNIT = Map.of("b1/blower", "b1/fan", "b2/fan", "b1/fan");

    private final EditedCampus site = new EditedCampus(LAMP + FAN, "");

    @ParameterizedTest
    @CsvSource({"put, false, 90", "hold, false, 90", "put, true, 100", "hold, true, 100"})
    void aLeftOutCommandIsClampedUntilTheRangeIsRolledBack(String verb, boolean rollsBack, int speed) {
        service("b1/fan", 3600);
        commit(SAFETY, verb + " b1/fan ('v', 100) if able");
        SiteFiles narrower = EditedCampus.files(LAMP + FAN.replace("100", "90"), "", Map.of());
        site.await(site.apply(narrower, false));
        site.pass(5);
        assertThat(site.alarms("b1", "range")).hasSize(1);
        if (rollsBack) {
            site.apply(LAMP + FAN, "", Map.of());
        } else {
            site.campus.reinstall(requireNonNull(SiteLoader.load(narrower).device("b1/fan")));
        }
        service("b1/fan", 0);
        site.pass(60);

        assertThat(site.moves("b1/fan")).endsWith("(\"v\", " + speed + ")");
        assertThat(decide(NORMAL, "put b1/fan ('v', 5)").getLatchedByList()).hasSize(verb.equals("put") ? 1 : 0);
    }

    @Test
    void aLeftOutHoldOutlastsItsPointsInitialValue() {
        service("b1/fan", 3600);
        commit(SAFETY, "hold b1/fan ('v', 100) if able");
        site.apply(LAMP + FAN.replace("100,0", "100,"), "", Map.of());
        service("b1/fan", 0);
        site.pass(60);

        assertThat(site.moves("b1/fan")).endsWith("(\"v\", 100)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b1/fan,v,actuator,number,100,0,yes | false
            b1/fan,v,actuator,number,100,0,yes | true
            b1/fan,w,actuator,number,100,0,    | true
            b2/fan,v,actuator,number,100,0,    | true
            b1/vent,v,actuator,number,100,0,   | false
            """)
    void anEditThatWouldEndALatchIsRefused(String row, boolean abandons) {
        commit(SAFETY, "put b1/fan ('v', 100)");

        assertRefused(row, abandons, "is latched by");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/fan,v,actuator,number,100,0,yes", "b1/vent,v,actuator,number,100,0,"})
    void anEditThatWouldLoseALeftOutCommandIsRefused(String row) {
        service("b1/fan", 3600);
        commit(NORMAL, "put b1/fan ('v', 100) if able");

        assertRefused(row, false, "is owed a left-out command");
    }

    @Test
    void tenThousandOlderStagesHideNoLeftOutCommandFromAnEdit() {
        String bags = IntStream.range(0, 1_000)
                .mapToObj(bag -> "bag b1/bag-" + bag + "\n")
                .collect(Collectors.joining());
        String others = LAMP + "b1/flow,v,sensor,number,,0,\n";
        site.apply(others + FAN, bags, Map.of());
        for (int count = 0; count < 10; count++) {
            commit(
                    COMFORT,
                    "put b1/notes (1); then when rd b1/flow ('v', 1) within 1h\n"
                            + bags.replace("bag ", "put ").replace("\n", " (1)\n"));
        }
        service("b1/fan", 3600);
        commit(NORMAL, "put b1/fan ('v', 100) if able");

        assertThatThrownBy(() -> site.apply(others, bags, Map.of())).hasMessageContaining("is owed a left-out command");
    }

    @Test
    void aUnitThatIsOutOfServiceDoesNotMoveToAnotherBuilding() {
        service("b1/fan", 3600);

        assertRefused("b2/fan,v,actuator,number,100,0,", true, "is out of service");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/fan", "b1/blower"})
    void aRemovedUnitComesBackLatchedAndOutOfService(String name) {
        commit(SAFETY, "put b1/fan ('v', 100)");
        service("b1/fan", 3600);
        site.await(site.apply(EditedCampus.files(LAMP, "", Map.of()), true));
        site.pass(5);
        site.apply(LAMP + FAN.replace("b1/fan", name), "", SAME_UNIT);
        site.pass(60);
        assertThat(site.tuples("b1/health")).contains("(\"" + name + "\", \"out-of-service\")");

        service(name, 0);
        site.pass(60);

        assertThat(decide(NORMAL, "put " + name + " ('v', 5)").getLatchedByList())
                .hasSize(1);
    }

    @Test
    void theOrderOfARemovedUnitEndsOnTime() {
        service("b1/fan", 20);
        site.apply(LAMP, "", Map.of());
        site.pass(30);
        site.apply(LAMP + FAN, "", Map.of());
        site.pass(60);

        commit(NORMAL, "put b1/fan ('v', 5)");
    }

    @ParameterizedTest
    @CsvSource({
        "COMFORT, NORMAL, 60, true",
        "NORMAL, COMFORT, 60, false",
        "NORMAL, NORMAL, 60, false",
        "COMFORT, SAFETY, 50, true",
        "SAFETY, SAFETY, 60, true",
        "SAFETY, SAFETY, 50, false"
    })
    void aGraverLeftOutCommandCallsPeopleAgain(Urgency first, Urgency second, int speed, boolean calls) {
        service("b1/fan", 3600);
        commit(first, "hold b1/fan ('v', 50) if able");
        long id = leftOut().getConditionId();
        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setAcknowledge(
                                Acknowledge.newBuilder().setCondition(id).setBy("ann")));

        commit(second, "hold b1/fan ('v', " + speed + ") if able");

        assertThat(leftOut().hasAcknowledged()).isEqualTo(!calls);
    }

    @Test
    void theAlarmOfALeftOutCommandFollowsARename() {
        service("b1/fan", 3600);
        commit(COMFORT, "put b1/fan ('v', 50) if able");
        long id = leftOut().getConditionId();

        site.apply(LAMP + FAN.replace("fan", "blower"), "", SAME_UNIT);
        site.pass(5);

        assertThat(leftOut())
                .extracting(Alarm::getConditionId, Alarm::getSubject)
                .containsExactly(id, "b1/blower");
    }

    @Test
    @KnownBug(name = "unit-moved-in-two-edits-returns-to-service", failsWith = "the health in its new building")
    void aUnitThatMovesToAnotherBuildingInTwoEditsStaysOutOfService() {
        service("b1/fan", 3600);
        site.apply(LAMP, "", Map.of());
        site.pass(5);
        site.apply(LAMP + FAN.replace("b1/", "b2/"), "", Map.of("b2/fan", "b1/fan"));
        site.pass(60);

        assertThat(site.tuples("b2/health"))
                .as("the health in its new building")
                .contains("(\"b2/fan\", \"out-of-service\")");
    }

    private Alarm leftOut() {
        assertThat(site.alarms("b1", "left-out")).hasSize(1);
        return site.alarms("b1", "left-out").get(0);
    }

    private void assertRefused(String row, boolean abandons, String why) {
        SiteFiles files = EditedCampus.files(LAMP + row + "\n", "", SAME_UNIT);
        assertThatThrownBy(() -> site.await(site.apply(files, abandons))).hasMessageContaining(why);
    }

    private void commit(Urgency urgency, String lines) {
        Decision decision = decide(urgency, lines);
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        site.pass(2);
    }

    private Decision decide(Urgency urgency, String lines) {
        return site.submit("b1", urgency, lines.replace('\'', '"')).getDecision();
    }

    private void service(String device, long seconds) {
        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setService(ServiceOrder.newBuilder()
                                .setDevice(device)
                                .setForMs(seconds * 1000)
                                .setBy("ann")
                                .setWhy("new belt")));
        site.pass(2);
    }
}
