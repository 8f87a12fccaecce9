package org.rouse.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.rouse.client.Answer;
import org.rouse.rules.RuleText;

class RecordedLinesTest {
    @Test
    void aCommitBecomesOneTransactionWithAllThatItChanged() {
        List<Answer.Op> ops = List.of(
                op("rd", "h/co2", "high", null, null),
                op("get", "h/token", "free", null, null),
                op("get", "h/mode", "day", null, null),
                op("put", "h/mode", "night", null, null),
                op("put", "h/pump", "on", 1, null),
                op("put", "h/lamp", "off", null, new Answer.Holder("client", "manual", "on")));

        assertThat(RecordedLines.of(ops, bag -> true)).isEqualTo(RuleText.parseLines("""
                get h/token ("v", "free")
                set h/mode ("v", "night")
                put h/lamp ("v", "off") under holds
                then
                put h/pump ("v", "on")
                """));
    }

    @Test
    void aCommitsProofsAndItsWayOutArePlayedToo() {
        List<Answer.Op> ops = List.of(
                op("put", "b/fan", "on", null, null),
                staged("rd", "b/air-1", false, "(\"v\", > 5)"),
                staged("rd", "b/air-2", false, "(\"v\", true)"),
                op("put", "b/damper", "open", 1, null),
                staged("put", "b/fan", true, null));

        assertThat(RuleText.print(RecordedLines.of(ops, bag -> true))).isEqualTo("""
                put b/fan ("v", "on")
                then when rd b/air-1 ("v", > 5) and rd b/air-2 ("v", true) within 30s
                put b/damper ("v", "open")
                else
                put b/fan ("v", "off")
                """);
    }

    private static Answer.Op staged(String verb, String bag, boolean wayOut, @Nullable String proof) {
        List<Object> tuple = proof == null ? List.of("v", "off") : List.of();
        return new Answer.Op(
                verb, bag, tuple, null, 1, null, null, null, false, false, null, false, false, null, wayOut, proof,
                30_000);
    }

    private static Answer.Op op(
            String verb, String bag, String value, @Nullable Integer stage, Answer.@Nullable Holder holder) {
        return new Answer.Op(
                verb,
                bag,
                List.of("v", value),
                null,
                stage,
                null,
                null,
                null,
                false,
                false,
                holder,
                false,
                false,
                null,
                false,
                null,
                0);
    }
}
