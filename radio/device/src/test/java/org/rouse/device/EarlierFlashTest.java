package org.rouse.device;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.commit;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Properties;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.device.FakeBoard.Cut;
import org.rouse.device.flash.FlashImage;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;

/** The images in {@code 0.4.1} are flash that the firmware of that release wrote. Beside each is what that firmware read from it. */
class EarlierFlashTest {
    @ParameterizedTest
    @ValueSource(strings = {"young", "first-slot", "second-slot", "torn-record", "full", "full-amid-a-checkpoint"})
    void flashOf041OpensWholeAndUsesNoCountAgainWhicheverStepOfItsConversionIsCut(String name) throws IOException {
        Properties expected = new Properties();
        byte[] flash;
        try (InputStream text = resource(name + ".txt");
                InputStream image = new GZIPInputStream(resource(name + ".flash.gz"))) {
            expected.load(text);
            flash = image.readAllBytes();
        }
        Rig uncut = Rig.bootedOn(flash);
        uncut.board.runMs(700);
        assertKept(uncut, expected);
        for (int step = 0; step < uncut.board.writeSizes.size(); step++) {
            for (Cut cut : Cut.values()) {
                Rig rig = Rig.bootedOn(flash);
                rig.board.planCut(step, cut);
                rig.board.runMs(1_400);
                assertThat(rig.board.cuts).isOne();
                assertKept(rig, expected);
            }
        }
        for (Lock lock : memoryOf(uncut).locks()) {
            uncut.tell(commit(lock.number()));
            assertThat(uncut.bag()).contains("position=77");
        }
    }

    /** These bytes were tried on that firmware, which stopped at them. */
    @Test
    void aMarkIsToFirmwareOf041ACheckpointThatItRefuses() {
        assertThat(HexFormat.of().formatHex(Arrays.copyOf(Rig.joined().board.flash, 13)))
                .isEqualTo("ffff0000000100017f06db63e7");
    }

    private static void assertKept(Rig rig, Properties expected) {
        Memory memory = memoryOf(rig);
        assertThat(rig.bag()).hasToString(expected.getProperty("bag"));
        assertThat(memory.locks().stream().map(Lock::number).toList()).hasToString(expected.getProperty("locks"));
        assertThat(memory.floor()).hasToString(expected.getProperty("floor"));
        assertThat(memory.backlog().logged()).isEqualTo(number(expected, "samples") - number(expected, "unlogged"));
        assertThat(memory.backlog().newest()).isGreaterThanOrEqualTo(number(expected, "samples"));
        assertThat(rig.frames).isPositive();
        assertThat(rig.lowestCount).isGreaterThan(number(expected, "count"));
    }

    private static long number(Properties expected, String key) {
        return Long.parseLong(expected.getProperty(key));
    }

    private static Memory memoryOf(Rig rig) {
        return FlashImage.of(rig.board.provisioning(), rig.board.flash).memory();
    }

    private static InputStream resource(String name) {
        return requireNonNull(EarlierFlashTest.class.getResourceAsStream("0.4.1/" + name));
    }
}
