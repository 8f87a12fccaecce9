package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;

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
}
