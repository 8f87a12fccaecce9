package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.HOLD;
import static org.rouse.simulation.cases.HeldOutputTest.PAIR;
import static org.rouse.simulation.cases.HeldOutputTest.RELEASE;
import static org.rouse.simulation.cases.HeldOutputTest.lab;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;

/** What answers and explanations say of holds. */
class HeldAnswersTest {
    @TempDir
    Path folder;

    @Test
    void theAnswerOfALonePutNamesTheHoldThatMasksItThroughAFailover() {
        Stage stage = lab(folder)
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .request(5_000, "put", NORMAL, lines("put a/fan ('v', 80)"))
                .request(7_000, "same", NORMAL, lines("put a/fan ('v', 0)"))
                .fault("at: 10s, do: kill, target: leader a, for: 5s");
        CompletableFuture<Decision> masked = stage.decisionAt(20_000, "put");
        CompletableFuture<Decision> same = stage.decisionAt(20_000, "same");
        stage.play(30);

        assertThat(masked.join().getOps(0).getHeldBy()).satisfies(holder -> {
            assertThat(holder.getOwner()).isEqualTo("client:janitor");
            assertThat(holder.getPriority()).isEqualTo(Urgency.MANUAL);
            assertThat(holder.getValue().getInteger()).isZero();
        });
        assertThat(same.join().getOps(0).hasHeldBy()).isFalse();
    }

    @Test
    void aReleaseAtTheWrongPrioritySaysThatItEndedNothingAndWhoStillHolds() {
        Stage stage = lab(folder)
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .request(5_000, "wrong", NORMAL, lines(RELEASE))
                .request(8_000, "right", MANUAL, lines(RELEASE))
                .request(11_000, "again", MANUAL, lines(RELEASE));
        List<CompletableFuture<Decision>> answers = List.of(
                stage.decisionAt(15_000, "wrong"),
                stage.decisionAt(15_000, "right"),
                stage.decisionAt(15_000, "again"));
        stage.play(20);

        assertThat(answers)
                .map(answer -> answer.join().getOps(0))
                .map(op -> op.getEndsNothing() + " " + op.getHeldBy().getOwner())
                .containsExactly("true client:janitor", "false ", "true ");
    }

    @Test
    void whyOfARuleShowsWhereItsOutputIsHeldAndByWhom() {
        Stage stage = lab(folder)
                .rules(lines("rule purge; when; rd a/co2 ('v', > 1000); do; " + PAIR + "; end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(10_000, "a/co2", 1_500, "");
        CompletableFuture<Explanation> why = stage.whyAt(12_000, "purge");
        stage.play(20);

        assertThat(why.join().getFactsList()).anyMatch(fact -> fact.contains("client:janitor"));
        assertThat(why.join().getItems(1).getHoldsList())
                .containsExactly("(\"v\", 0) is held by client:janitor at the priority manual until a release");
        assertThat(why.join().getItems(2).getHoldsList()).isEmpty();
    }

    @Test
    void aSafetyPutWithoutHoldsHasNoOpBeyondItsLines() {
        Stage stage = lab(folder).request(2_000, "smoke", SAFETY, lines(PAIR));
        CompletableFuture<Decision> answer = stage.decisionAt(5_000, "smoke");
        stage.play(10);

        assertThat(answer.join().getOpsList()).map(Op::getBag).containsExactly("a/fan", "a/damper");
    }
}
