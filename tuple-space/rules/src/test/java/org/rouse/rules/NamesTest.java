package org.rouse.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NamesTest {
    @Property(tries = 50_000, seed = "1")
    void aGlobMatchesWhatItsRegularExpressionDoes(
            @ForAll @Chars({'a', 'b', '/', '*'}) @StringLength(max = 6) String glob,
            @ForAll @Chars({'a', 'b', '/'}) @StringLength(max = 6) String path) {
        assertThat(new Glob(glob).matches(path)).isEqualTo(path.matches(glob.replace("*", "[^/]*")));
    }

    @Test
    void aGlobOfManyStarsStillEnds() {
        assertThat(new Glob("*a".repeat(90) + "b").matches("a".repeat(200))).isFalse();
    }

    @Test
    void onlyANameThatIsNearIsSuggested() {
        List<String> names = List.of("damper-a", "fan", "hood");
        assertThat(Names.nearest("fna", names)).isEqualTo("fan");
        assertThat(Names.nearest("HOOD", names)).isEqualTo("hood");
        assertThat(Names.nearest("dampr_a", names)).isEqualTo("damper-a");
        assertThat(Names.nearest("valve", names)).isNull();
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLongRunOfMarksIsNormalisedInLinearTime() {
        String marks = "\u0301".repeat(1_000_000) + "\u0316".repeat(1_000_000);

        assertThat(Spelling.composed("x" + marks)).hasSize(2_000_001);
        assertThat(Spelling.folded("x" + marks.replace('\u0316', '\uFF9E'))).hasSize(2_000_001);
        assertThat(Spelling.composed("u\u0308".repeat(1_000))).isEqualTo("\u00FC".repeat(1_000));
    }
}
