package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteFolderTest {
    private static final String RULES = "bag h/limits holds (\"limit\", 2)\n";

    @TempDir
    @SuppressWarnings("NullAway.Init")
    private Path folder;

    @BeforeEach
    void writeTheTables() throws IOException {
        for (Map.Entry<String, String> file : SmallSite.FILES.entrySet()) {
            write(file.getKey(), file.getValue());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"rules/X.RULES", "Rules/x.Rules"})
    void rulesAreReadWhateverTheLetterCaseOfTheirFile(String name) throws IOException {
        assertThat(SiteLoader.load(sent(name)).bags()).hasSize(1);
        write(name, RULES);
        assertThat(load().bags()).hasSize(1);
    }

    @Test
    void theTablesAndTheSettingsAreReadWhateverTheLetterCaseOfTheirFiles() throws IOException {
        Files.move(folder.resolve("devices.csv"), folder.resolve("Devices.CSV"));
        Files.move(folder.resolve("site.yaml"), folder.resolve("Site.yml"));

        assertThat(load().timeZone().getId()).isEqualTo("Europe/Berlin");
        write("devices.csv", "");
        assertThatThrownBy(this::load).hasMessageContaining("a second devices.csv");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rules/x.rules.txt",
                "rules/x.txt",
                "rules/x",
                "rules/labs/x.rules",
                "x.rules",
                "rule/x.rules",
                "site.yaml.txt"
            })
    void aFileThatWouldBePassedOverIsAMistake(String name) throws IOException {
        write(name, RULES);

        assertThatThrownBy(this::load).hasMessageContainingAll(name + ": ", "are read only from");
    }

    @Test
    void aPassedOverFileThatAProgramSendsAndALinkToNothingAreMistakes() throws IOException {
        assertThatThrownBy(() -> SiteLoader.load(sent("rules/x.rules.txt"))).hasMessageContaining("are read only from");

        Files.createSymbolicLink(
                Files.createDirectory(folder.resolve("rules")).resolve("x.rules"), folder.resolve("gone"));
        assertThatThrownBy(this::load).hasMessageContaining("rules/x.rules: it cannot be read");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rules/._x.rules",
                "rules/x.rules~",
                "rules/x.rules.off",
                "rules/README.txt",
                "rules/.old/x.rules",
                "notes.txt"
            })
    void whatIsPlainlySetAsideIsPassedOver(String name) throws IOException {
        write(name, RULES);

        assertThat(load().bags()).isEmpty();
    }

    @Test
    void aFileOfRulesThatAFailedSaveLeftEmptyIsPointedOut() throws IOException {
        write("rules/x.rules", "");

        assertThat(SmallSite.warnings(load()))
                .singleElement()
                .asString()
                .startsWith("rules/x.rules: this file is empty");
    }

    private Site load() {
        return SiteLoader.load(SiteFiles.read(folder));
    }

    private static SiteFiles sent(String name) {
        Map<String, String> files = new HashMap<>(SmallSite.FILES);
        files.put(name, RULES);
        return SiteFiles.of(files);
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        Files.writeString(folder.resolve(name), text);
    }
}
