package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Watch;

/** No step of a clock, snapshot or edit of the site hides a decision that a member has. */
class WholeHistoryTest {
    private static final long HOUR_US = 3_600 * TestCluster.SECOND_US;

    private final TestOperator site = new TestOperator(3, 3, 2);
    private final TestCluster cluster = site.cluster;

    /** A restart begins a new file, and the second search has the outlines that the first made. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decisionsBeforeAClockWasSetBackAreFound(boolean inManyFiles) {
        site.commit(1, "b1", "before");
        site.waitS(6);
        cluster.wallAheadUs = -24 * HOUR_US;
        for (int stretch = 0; stretch < 6; stretch++) {
            if (inManyFiles) {
                site.restartWithSmallSizes(1, 2, 3);
            }
            commitMany("during" + stretch + "-", 30);
            site.waitS(6);
        }
        cluster.wallAheadUs = 0;
        site.commit(1, "b1", "after");

        for (int search = 0; search < 2; search++) {
            assertThat(site.history(1, "b1", Recall.newBuilder().setSinceUs(cluster.clock.wallUs() - 8 * HOUR_US)))
                    .containsExactly("before", "after");
        }
    }

    @ParameterizedTest
    @CsvSource({"700, 0", "4200, 104"})
    void aReaderIsSentTheLastOutcomesThoughEveryMemberStartedFromASnapshot(int outcomes, int tooOld) {
        site.restartWithSmallSizes(1, 2, 3);
        Decisions page = watch(Watch.newBuilder());
        List<String> keys = commitMany("k", outcomes);
        List.of(1, 2, 3).forEach(site::restart);

        List<String> sent = new ArrayList<>();
        long missed = 0;
        while (page.getCursor() < outcomes) {
            page = watch(Watch.newBuilder().setCursor(page.getCursor()).setEpoch(page.getEpoch()));
            page.getDecisionsList().forEach(decision -> sent.add(decision.getKey()));
            missed += page.getMissed();
        }

        assertThat(missed).isEqualTo(tooOld);
        assertThat(sent).isEqualTo(keys.subList(tooOld, outcomes));
    }

    @Test
    void aBuildingThatLeavesTheSiteKeepsItsHistoryAndIsListedUntilItsAlarmIsAcknowledged() {
        cluster.await(cluster.submit(1, "b2", "warm", "none b2/notes (1); alarm \"the freezer is warm\""));

        site.apply(1, Sites.of(1, ""));

        ClusterStatus status = cluster.status(1);
        assertThat(status.formerBuildings()).containsExactly("b2");
        assertThat(site.history(1, "b2", Recall.newBuilder())).containsExactly("warm");
        List<Alarm> alarms = status.buildings().stream()
                .flatMap(building -> requireNonNull(building.status()).getAlarmsList().stream())
                .filter(alarm -> alarm.getId() != 0)
                .toList();
        assertThat(alarms).extracting(Alarm::getText).containsExactly("the freezer is warm");

        Acknowledge.Builder seen =
                Acknowledge.newBuilder().setAlarm(alarms.get(0).getId());
        cluster.await(cluster.send(1, "b2", ShardRequest.newBuilder().setAcknowledge(seen)));
        assertThat(cluster.status(1).buildings())
                .extracting(ClusterStatus.Building::name)
                .containsExactly("b1");
    }

    private List<String> commitMany(String prefix, int count) {
        List<String> keys =
                IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
        site.commit(1, "b1", keys.toArray(String[]::new));
        return keys;
    }

    private Decisions watch(Watch.Builder watch) {
        return cluster.await(cluster.send(
                        1, "b1", ShardRequest.newBuilder().setWatch(watch).setMostBytes(16 << 10)))
                .getDecisions();
    }
}
