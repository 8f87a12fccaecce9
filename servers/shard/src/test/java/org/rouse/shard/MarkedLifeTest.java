package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardRequest;

class MarkedLifeTest {
    @ParameterizedTest
    @CsvSource({"6, true, true", "6, false, false", "5, true, false"})
    void aNewLeadersRosterSaysWhichMarkAnIncarnationMustBear(int clusterVersion, boolean hasMarks, boolean mustBearIt) {
        TestCampus campus = new TestCampus(0, 0, clusterVersion);
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setJoin(42).setMarked(hasMarks));
        campus.pass(100);

        campus.log("a").electAnother();
        campus.pass(1_000);

        assertThat(campus.gateway("a").members)
                .filteredOn(member -> member.getNonce() == 42)
                .extracting(Member::getMarked)
                .containsExactly(mustBearIt);
    }

    /** The backup is newer than the log, and does not say which join its incarnation was given to. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void aBackupsLaterIncarnationNeedNotBearTheMarkOfTheLoggedJoin(int laterBy, boolean mustBearIt) {
        TestCampus campus = new TestCampus(1_800_000_000_000_000L);
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setJoin(42).setMarked(true));
        campus.pass(100);
        Pause pause = mend(campus, Mend.newBuilder().setPause(Pause.getDefaultInstance()));
        int restored = fan(campus).getIncarnation() + laterBy;
        BuildingImage.Builder image = BuildingImage.newBuilder().setBuilding("a");
        image.addDevicesBuilder()
                .setIncarnation(restored)
                .getUnitBuilder()
                .setDevice("a/fan")
                .setAddress(fan(campus).getSpec().getAddress());

        mend(campus, Mend.newBuilder().setLoad(image).setEpoch(pause.getEpoch()));

        assertThat(fan(campus))
                .extracting(Member::getIncarnation, Member::getMarked)
                .containsExactly(restored, mustBearIt);
    }

    private static Pause mend(TestCampus campus, Mend.Builder order) {
        var reply = campus.ask("a", ShardRequest.newBuilder().setMend(order));
        campus.pass(1_000);
        return reply.get(0).getMended().getPause();
    }

    private static Member fan(TestCampus campus) {
        return campus.gateway("a").members.stream()
                .filter(member -> member.getSpec().getName().equals("a/fan"))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }
}
