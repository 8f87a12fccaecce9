package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.TreeScope;

/** A scoped client releases a hold under the name that it is shown. */
class ReleaseByAliasTest {
    private static final String OWNER = "client:a/other-ward";

    private final TestCampus campus = new TestCampus();

    @ParameterizedTest
    @ValueSource(strings = {"release a/fan", "release a/fa*", "put b/count (1); release a/fan"})
    void itEndsTheHoldHoweverItNamesTheDevice(String lines) {
        String alias = new TreeScope(List.of("a/fan")).shown(OWNER);
        campus.submit("hold a/fan (\"v\", 1) as " + OWNER);
        campus.pass(2_000);

        List<ShardReply> reply = campus.submit(lines + " (\"v\") as " + alias);
        campus.pass(2_000);

        assertThat(alias).isNotEqualTo(OWNER);
        assertThat(decision(reply).getOpsList())
                .filteredOn(op -> op.getVerb() == Verb.RELEASE)
                .singleElement()
                .matches(op -> op.getOwner().equals(OWNER) && !op.getEndsNothing());
    }
}
