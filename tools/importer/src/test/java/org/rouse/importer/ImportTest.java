package org.rouse.importer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

class ImportTest {
    private static final String EDE = """
            PROJECT_NAME;Ward;;;;
            #mandatory;mandatory;mandatory;mandatory;mandatory
            # keyname;device obj.-instance;object-name;object-type;object-instance;description;min-present-value;max-present-value;settable;state-text-reference;unit-code
            k1;20;AHU 1;8;20
            k2;20;Zuluft'Temp;0;1;=cmd|x;-3,4E+38;3,4E+38;N;;62
            k3;20;Fan;1;2;Supply fan;0,1250;100;Y;;98
            k4;20;Fan;19;3;;0;3;Y;7
            k5;20;Log;20;1
            k6;20;Fan again;1;2
            """;

    private static final String BRICK = """
            @prefix brick: <https://brickschema.org/schema/Brick#> .
            @prefix bacnet: <http://data.ashrae.org/bacnet/2020#> .
            @prefix ref: <https://brickschema.org/schema/Brick/ref#> .
            @prefix : <urn:ward#> .
            :ahu a brick:AHU ; brick:feeds :vav ; brick:hasPoint :run .
            :run a brick:Start_Stop_Command .
            <urn:ward#flow_%> brick:isPointOf :ahu .
            :vav a brick:VAV ; brick:hasPart :damper .
            :zone brick:isFedBy :vav .
            :room-1 a brick:Room ; brick:isPartOf :zone .
            :c a bacnet:BACnetDevice ; bacnet:device-instance 7 ; bacnet:hasPort [ bacnet:ip-address "0A000415" ] .
            :position a brick:Damper_Position_Command ; brick:isPointOf :damper ; brick:hasUnit <http://qudt.org/vocab/unit/PERCENT> ;
                ref:hasExternalReference [ bacnet:object-identifier "analog-output,5" ; bacnet:objectOf :c ] .
            """;

    private final SiteDraft draft = new SiteDraft("b");
    private final Path folder;

    ImportTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void anEdeListBecomesAControllerWithUnitsStatesAndNothingThatWouldMove() throws IOException {
        Files.writeString(
                folder.resolve("ward_StateTexts.csv"), "#Reference Number;Text 1;Text 2;Text 3\n7;Off;Slow;Fast\n");
        EdeImport.read(Files.writeString(folder.resolve("ward_EDE.csv"), EDE), draft);

        SiteDevice ahu = requireNonNull(written().device("b/AHU-1"));

        assertThat(ahu.points())
                .map(point -> point.name() + " " + point.role() + " " + point.min() + " " + point.initial() + " "
                        + point.labels())
                .containsExactly(
                        "Zuluft-Temp sensor null null {bacnet_object=analog-input 1, description='=cmd|x, object_name=Zuluft'Temp, unit=degrees-celsius}",
                        "Fan actuator 0.125 null {bacnet_object=analog-output 2, description=Supply fan, unit=percent}",
                        "Fan-2 actuator 1 null {bacnet_object=multi-state-value 3, states=Off|Slow|Fast}");
        assertThat(folder.resolve("site").resolve(SiteDraft.NOTES))
                .content()
                .contains("1 of type 20", "line 9 repeats line 6", "Left out ranges", "No address");
    }

    @Test
    void aRowThatNamesNoObjectIsAMistakeWithItsLine() throws IOException {
        Path file = Files.writeString(folder.resolve("EDE.csv"), EDE + "k7;20;Pump;4;one\n");

        assertThatThrownBy(() -> EdeImport.read(file, draft)).hasMessageContaining("EDE.csv:10: object-instance 'one'");
    }

    @Test
    void aBrickModelGivesWhatFeedsWhatAndTheObjectsThatItNames() throws IOException {
        BrickImport.read(Files.writeString(folder.resolve("ward.ttl"), "\uFEFF" + BRICK), draft);

        Site site = written();

        SiteDevice ahu = requireNonNull(site.device("b/ahu"));
        assertThat(ahu.labels()).containsEntry("feeds", "vav");
        assertThat(ahu.point("run"))
                .extracting(Point::role, Point::type)
                .containsExactly(Point.Role.ACTUATOR, Point.Type.BOOLEAN);
        SiteDevice damper = requireNonNull(site.device("b/damper"));
        assertThat(damper.labels())
                .containsAllEntriesOf(
                        Map.of("part_of", "vav", "rooms", "room-1", "bacnet_device", "7", "bacnet_host", "10.0.4.21"));
        assertThat(damper.points().get(0).labels())
                .containsAllEntriesOf(Map.of("bacnet_object", "analog-output 5", "unit", "PERCENT"));
    }

    @ParameterizedTest
    @CsvSource({
        "bacnet:Relinquish_Default, false",
        "'\"reliability\"', false",
        "bacnet:Present_Value, true",
        "'\"present-value\"', true"
    })
    void aBrickPointIsMappedToAnObjectOnlyIfItIsItsPresentValue(String property, boolean isMapped) throws IOException {
        String model = BRICK.replace("bacnet:objectOf :c", "bacnet:objectOf :c ; ref:read-property " + property);
        BrickImport.read(Files.writeString(folder.resolve("ward.ttl"), model), draft);

        assertThat(requireNonNull(written().device("b/damper")).wiring() != null)
                .isEqualTo(isMapped);
    }

    @Test
    void aBrickControllerKeepsItsUdpPort() throws IOException {
        String model = BRICK.replace("[ bacnet:ip-address", "[ bacnet:bacnet-ip-udp-port 47809 ; bacnet:ip-address");
        BrickImport.read(Files.writeString(folder.resolve("ward.ttl"), model), draft);

        assertThat(requireNonNull(written().device("b/damper")).labels())
                .containsEntry("bacnet_host", "10.0.4.21:47809");
    }

    @Test
    void aSecondBrickCommandOfOneObjectIsASensor() throws IOException {
        String model = BRICK + BRICK.substring(BRICK.indexOf(":position a")).replace(":position", ":twin");
        BrickImport.read(Files.writeString(folder.resolve("ward.ttl"), model), draft);

        assertThat(requireNonNull(written().device("b/damper")).points())
                .map(Point::role)
                .containsExactly(Point.Role.ACTUATOR, Point.Role.SENSOR);
    }

    @Test
    void anEdeListMayNameItsTypesAndGiveAccessInLetters() throws IOException {
        String rows = "k;21;Week;schedule;1\nk;21;a;analog-value;1;;;;R\nk;21;b;AV;2;;;;W\nk;21;c;AV;3;;;;-\n";
        EdeImport.read(Files.writeString(folder.resolve("EDE.csv"), EDE + rows), draft);

        assertThat(requireNonNull(written().device("b/controller-21")).points())
                .map(Point::role)
                .containsExactly(Point.Role.SENSOR, Point.Role.ACTUATOR, Point.Role.SENSOR);
        assertThat(draft.briefNotes()).anyMatch(note -> note.contains("the schedule on line 10"));
    }

    @ParameterizedTest
    @CsvSource({"':a :b ; .', 1, 'ward.ttl:14: this is not Turtle'", "'[ :b ', 100000, nested too deeply"})
    void aFileThatIsNoTurtleIsAMistake(String text, int times, String cause) throws IOException {
        Path file = Files.writeString(folder.resolve("ward.ttl"), BRICK + text.repeat(times));

        assertThatThrownBy(() -> BrickImport.read(file, draft)).hasMessageContaining(cause);
    }

    @Test
    void everyFilledColumnThatIsLeftOutIsNoted() throws IOException {
        String list = EDE.replace("unit-code", "unit-code;hi-limit;low-limit;supports COV;notes")
                .replace(";;62", ";;62;8.25;2.25;Y");
        EdeImport.read(Files.writeString(folder.resolve("EDE.csv"), list), draft);

        assertThat(String.join("\n", draft.briefNotes()))
                .contains("alarm limits", "hi-limit 8.25", "low-limit 2.25", "supports COV")
                .doesNotContain("notes");
    }

    @Test
    void anExportWithItsMakersHeadingsAndFileNamesIsReadAsItIs() throws IOException {
        Files.writeString(folder.resolve("ward_StateText.CSV"), "#Reference Number;Text 1;Text 2\n7;Off;Slow;Fast\n");
        EdeImport.read(
                Files.writeString(folder.resolve("ward_EDE.csv"), EDE.replace("device obj.-", "device-object-")),
                draft);

        assertThat(draft.tables().get("points.csv")).contains("Off|Slow|Fast");
    }

    @Test
    void eachOfAThingsSeveralFeedersCanBeTested() throws IOException {
        BrickImport.read(
                Files.writeString(folder.resolve("ward.ttl"), BRICK + ":ahu brick:isFedBy :boiler, :chiller .\n"),
                draft);

        assertThat(requireNonNull(written().device("b/ahu")).labels()).containsEntry("fed_by", "boiler | chiller");
    }

    @Test
    void aSiteThatIsThereIsLeftWhole() throws IOException {
        EdeImport.read(Files.writeString(folder.resolve("EDE.csv"), EDE), draft);
        Files.writeString(folder.resolve("points.csv"), "mine");

        assertThatThrownBy(() -> draft.write(folder)).hasMessageContaining("exists already");

        assertThat(folder.resolve("points.csv")).hasContent("mine");
        assertThat(folder.resolve("devices.csv")).doesNotExist();
    }

    private Site written() throws IOException {
        draft.write(folder.resolve("site"));
        return SiteLoader.load(SiteFiles.read(folder.resolve("site")));
    }
}
