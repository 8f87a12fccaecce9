package org.rouse.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;

/** The life of each sort of alarm, against a model that knows only causes and acknowledgements, and nothing of leaders. */
class AlarmLifeTest {
    private static final long START_US = 1_800_000_000_000_000L;
    private static final int STEPS = 60;
    private static final String[] RULES = {
        "rule warm\nwhen\nrd a/co2 (\"v\", ?t > 10)\ndo\nalarm \"too warm\"\nput a/store (?t)\nend",
        "rule purge priority safety\nwhen\nrd a/temp-0 (\"v\", > 10)\ndo\nput a/store (\"purged\")\nend",
        "rule ratio\nwhen\nrd a/temp-1 (\"v\", ?n)\nif 1 / ?n > 5\ndo\nput a/store (\"high\")\nend",
        "rule idle\nwhen\nrd a/count (\"n\", 9)\ndo\nput a/store (\"nine\")\nend"
    };

    private enum Sort {
        ALARM_LINE("raised", "warm"),
        BLOCKED("blocked", "purge"),
        UNWORKABLE("unworkable", "ratio"),
        CONDITION("disabled", "idle"),
        ONE_OFF("missed", "purge");

        final String kind;
        final String subject;

        Sort(String kind, String subject) {
            this.kind = kind;
            this.subject = subject;
        }
    }

    /** The model of one alarm. */
    private static final class Life {
        final boolean clearsItself;
        boolean isOpen;
        boolean lasts;

        @Nullable
        String acknowledgedBy;

        @Nullable
        String id;

        Life(boolean clearsItself) {
            this.clearsItself = clearsItself;
        }

        void begin() {
            isOpen = true;
            lasts = true;
        }

        void end() {
            lasts = false;
            closeIfOver();
        }

        void acknowledge(String by) {
            acknowledgedBy = acknowledgedBy != null ? acknowledgedBy : by;
            closeIfOver();
        }

        private void closeIfOver() {
            if (!lasts && (clearsItself || acknowledgedBy != null)) {
                isOpen = false;
                acknowledgedBy = null;
                id = null;
            }
        }
    }

    private final Map<Sort, Life> model = new EnumMap<>(Sort.class);
    private final Set<String> usedIds = new HashSet<>();
    private final List<String> history = new ArrayList<>();
    private TestCampus campus = campus(Release.NEWEST_VERSION);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyLeaderShowsTheAlarmsThatTheCausesAndAcknowledgementsLeaveOpen(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        disable("purge", 86_400_000);
        for (int step = 0; step < STEPS; step++) {
            Sort sort = Sort.values()[random.nextInt(Sort.values().length)];
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> turnCause(sort);
                case 3, 4 -> acknowledgeInBoth(sort, "nurse-" + step);
                case 5 -> loseAnAcknowledgementWithItsLeader(sort);
                case 6 -> changeTheReading(11 + step);
                default -> {
                    history.add("failover");
                    campus.log("a").electAnother();
                    campus.pass(10);
                    compare();
                }
            }
            campus.pass(1_500 + random.nextInt(3_000));
            compare();
        }
    }

    @Test
    void anAcknowledgementNamesItsTimeAndLastsThroughAPauseInWhichItsRuleIsAway() {
        turnCause(Sort.ALARM_LINE);
        long atUs = campus.clock.wallUs();
        acknowledge(shown(Sort.ALARM_LINE).get(0), "ann");
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setMend(Mend.newBuilder().setPause(Pause.newBuilder().setBy("bo"))));
        campus.pass(100);
        campus.install();
        campus.pass(5_000);

        assertThat(shown(Sort.ALARM_LINE)).singleElement().satisfies(alarm -> {
            assertThat(alarm.getAcknowledged().getBy()).isEqualTo("ann");
            assertThat(alarm.getAcknowledged().getAtUs()).isBetween(atUs, atUs + 50_000);
        });
    }

    @Test
    void aNewMatchCallsAPersonAgainHoweverSoonItFollowsTheAcknowledgedOne() {
        turnCause(Sort.ALARM_LINE);
        acknowledge(shown(Sort.ALARM_LINE).get(0), "ann");
        campus.gateway("a").sample("a/co2", 4, 12);
        campus.pass(2_000);

        assertThat(shown(Sort.ALARM_LINE)).singleElement().matches(alarm -> !alarm.hasAcknowledged());
    }

    @Test
    void aNewValueInTheSameMatchAddsToItsAlarmAndLeavesItAcknowledged() {
        campus.installWith(RuleAlarmFixture.planOf(
                "rule warm\nwhen\nrd a/co2 (\"v\", ?t > 10)\ndo\nalarm \"at\", measured ?t\nend"));
        campus.pass(500);
        turnCause(Sort.ALARM_LINE);
        acknowledge(shown(Sort.ALARM_LINE).get(0), "ann");
        campus.gateway("a").sample("a/co2", 25);
        campus.pass(2_000);

        assertThat(shown(Sort.ALARM_LINE))
                .singleElement()
                .extracting(Alarm::getText, Alarm::getLatestText, Alarm::getCount, Alarm::hasAcknowledged)
                .containsExactly("at 12", "at 25", 2L, true);
    }

    @Test
    void anotherNameInTheSameMatchCallsAPersonThoughTheFirstWasAcknowledged() {
        campus.install("rule warm\nwhen\nrd a/store (\"leak\", ?room)\ndo\nalarm \"leak in\", ?room\nend");
        campus.pass(500);
        campus.submit("put a/store (\"leak\", \"room 1\")");
        campus.pass(2_000);
        acknowledge(shown(Sort.ALARM_LINE).get(0), "ann");
        campus.submit("put a/store (\"leak\", \"room 2\"); get a/store (\"leak\", \"room 1\")");
        campus.pass(2_000);

        assertThat(shown(Sort.ALARM_LINE))
                .singleElement()
                .extracting(Alarm::getText, Alarm::hasAcknowledged)
                .containsExactly("leak in room 2", false);
    }

    @Test
    void anAcknowledgedAlarmClosesWhenItsRuleIsRemoved() {
        turnCause(Sort.ALARM_LINE);
        acknowledge(shown(Sort.ALARM_LINE).get(0), "ann");
        campus.install();
        campus.pass(500);

        assertThat(shown(Sort.ALARM_LINE)).isEmpty();
    }

    @Test
    void aLiveAlarmFromBeforeAnUpgradeIsMarkedAndClosesWithItsCause() {
        campus = campus(3);
        turnCause(Sort.ALARM_LINE);
        campus.log("a").inheritAllFrom(3);

        campus.clusterVersion = Release.NEWEST_VERSION;
        campus.pass(500);
        acknowledge(shown(Sort.ALARM_LINE).get(0), "ann");
        assertThat(shown(Sort.ALARM_LINE)).singleElement().matches(Alarm::hasAcknowledged);

        turnCause(Sort.ALARM_LINE);
        assertThat(shown(Sort.ALARM_LINE)).isEmpty();
    }

    @Test
    void aClientsAlarmClosesWhenItIsAcknowledgedThoughItsKeyIsAMatchingRulesName() {
        turnCause(Sort.ALARM_LINE);
        campus.submit("warm", "rd a/count (\"n\", _)\nalarm \"leak\"", Urgency.NORMAL);
        campus.pass(100);
        acknowledge(shown(Sort.ALARM_LINE).get(1), "ann");

        assertThat(shown(Sort.ALARM_LINE)).extracting(Alarm::getText).containsExactly("too warm");
    }

    private static TestCampus campus(int clusterVersion) {
        return new TestCampus(START_US, 2, clusterVersion, RULES);
    }

    private Life life(Sort sort) {
        return model.computeIfAbsent(sort, any -> new Life(sort == Sort.CONDITION));
    }

    /** The one-off alarm is that of the blocked rule, whose match ends without a commit. */
    private void turnCause(Sort drawn) {
        Sort sort = drawn == Sort.ONE_OFF ? Sort.BLOCKED : drawn;
        boolean begins = !life(sort).lasts;
        history.add(sort + (begins ? " begins" : " ends"));
        switch (sort) {
            case ALARM_LINE -> campus.gateway("a").sample("a/co2", begins ? 12 : 4);
            case UNWORKABLE -> campus.gateway("a").sample("a/temp-1", begins ? 0 : 1);
            case CONDITION -> disable("idle", begins ? 86_400_000 : 0);
            default -> campus.gateway("a").sample("a/temp-0", begins ? 12 : 4);
        }
        campus.pass(200);
        if (begins) {
            life(sort).begin();
        } else {
            life(sort).end();
        }
        if (!begins && sort == Sort.BLOCKED) {
            life(Sort.ONE_OFF).begin();
            life(Sort.ONE_OFF).end();
        }
    }

    /** The rule fires again for the new value, within the same match. */
    private void changeTheReading(long value) {
        if (life(Sort.ALARM_LINE).lasts) {
            history.add("a new reading");
            campus.gateway("a").sample("a/co2", value);
        }
    }

    private void acknowledgeInBoth(Sort sort, String by) {
        for (Alarm alarm : shown(sort)) {
            history.add(by + " acknowledges " + sort);
            assertThat(acknowledge(alarm, by).hasStatus()).as("%s", history).isTrue();
            life(sort).acknowledge(by);
        }
    }

    private void loseAnAcknowledgementWithItsLeader(Sort sort) {
        for (Alarm alarm : shown(sort)) {
            history.add("an acknowledgement of " + sort + " is lost");
            campus.log("a").stalled = true;
            List<ShardReply> reply = campus.ask("a", order(alarm, "nobody"));
            compare();
            campus.log("a").electAnother();
            assertThat(reply).noneMatch(ShardReply::hasStatus);
        }
    }

    private ShardReply acknowledge(Alarm alarm, String by) {
        List<ShardReply> reply = campus.ask("a", order(alarm, by));
        campus.pass(20);
        return reply.get(0);
    }

    private static ShardRequest.Builder order(Alarm alarm, String by) {
        return ShardRequest.newBuilder()
                .setAcknowledge(Acknowledge.newBuilder()
                        .setAlarm(alarm.getId())
                        .setCondition(alarm.getConditionId())
                        .setBy(by));
    }

    private void disable(String rule, long forMs) {
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder()
                                .setRule(rule)
                                .setForMs(forMs)
                                .setBy("bo")));
        campus.pass(20);
    }

    private List<Alarm> shown(Sort sort) {
        return campus.status("a").getAlarmsList().stream()
                .filter(alarm ->
                        alarm.getKind().equals(sort.kind) && alarm.getSubject().equals(sort.subject))
                .toList();
    }

    private void compare() {
        for (Sort sort : Sort.values()) {
            Life life = life(sort);
            List<Alarm> alarms = shown(sort);
            String when = sort + " after " + history;
            assertThat(alarms).as(when).hasSize(life.isOpen ? 1 : 0);
            for (Alarm alarm : alarms) {
                assertThat(alarm.getCauseEnded()).as(when).isEqualTo(!life.lasts);
                assertThat(alarm.hasAcknowledged() ? alarm.getAcknowledged().getBy() : null)
                        .as(when)
                        .isEqualTo(life.acknowledgedBy);
                String id = requireNonNull(AlarmIds.text(alarm));
                assertThat(life.id == null ? usedIds.add(id) : life.id.equals(id))
                        .as("the id %s of %s", id, when)
                        .isTrue();
                life.id = id;
            }
        }
    }
}
