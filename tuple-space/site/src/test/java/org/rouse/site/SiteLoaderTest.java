package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class SiteLoaderTest {
    private static final String RULES = "rules/a.rules";

    private final Map<String, String> files = new TreeMap<>(Map.of(
            "gateways.csv",
            "gateway,backup\nb1/gw,b2/gw\nb2/gw,\n",
            "devices.csv",
            """
            device,gateway,wake_period_s,on_demand,allowance_ua,Room
            b1/lab-1/co2,b1/gw,10,yes,,Wet lab
            b1/lab-1/fan,b1/gw,0.5,no,12,
            b1/lab-2/co2,b1/gw,10,yes,,
            b1/lab-2/fan,b1/gw,10,yes,,
            b2/door,b2/gw,10,yes,,
            """,
            "points.csv",
            """
            device,point,role,type,min,max,initial,expires_s
            b1/lab-1/co2,ppm,sensor,number,0,10000,600,
            b1/lab-1/fan,speed,actuator,number,0,100,30,
            b1/lab-2/co2,ppm,sensor,number,,,,
            b1/lab-2/fan,speed,actuator,number,0,100,30,
            b2/door,badge,event,string,,,,
            b2/door,alarm,event,boolean,,,,never
            b2/door,sign,actuator,string,,,open,
            """,
            "site.yaml",
            "time_zone: Europe/London\n",
            RULES,
            """
            bag {lab}/tokens for b in *, lab in {b}/lab-* holds ("air"), (1, true)
            rule purge for lab in */lab-*
            when
              rd {lab}/co2 ("ppm", > 1000)
              get {lab}/tokens ("air")
            do
              put b1/*/f* ("speed", 80)
            end
            """));

    @Test
    void tablesKeepTheirOrderDefaultsAndLabels() {
        Site site = load();
        assertThat(site.gateways()).extracting(SiteGateway::backup).containsExactly("b2/gw", null);
        assertThat(site.devices()).extracting(SiteDevice::allowanceUa).containsExactly(6.0, 12.0, 6.0, 6.0, 6.0);
        assertThat(site.devices().get(0).labels()).isEqualTo(Map.of("Room", "Wet lab"));
        assertThat(site.devices().get(1).wakePeriod()).isEqualTo(Duration.ofMillis(500));
        assertThat(site.devices().get(1).onDemand()).isFalse();
        List<Point> points = requireNonNull(site.device("b2/door")).points();
        assertThat(points).extracting(Point::expiry).containsExactly(Duration.ofSeconds(60), null, null);
        assertThat(points).extracting(Point::initial).containsExactly(null, null, Value.of("open"));
        assertThat(site.timeZone()).hasToString("Europe/London");
        assertThat(site.buildings()).containsExactly("b1", "b2");
        assertThat(site.warnings()).isEmpty();
    }

    @Test
    void templatesRangeOverZonesAndGlobsOverDevices() {
        Site site = load();
        assertThat(site.bags()).extracting(StoreBag::name).containsExactly("b1/lab-1/tokens", "b1/lab-2/tokens");
        assertThat(site.bags().get(0).holds())
                .containsExactly(Tuple.of(Value.of("air")), Tuple.of(Value.of(1), Value.of(true)));
        assertThat(site.rules()).extracting(Rule::name).containsExactly("purge:b1/lab-1", "purge:b1/lab-2");
        assertThat(site.rules().get(1).lines())
                .extracting(Line::bag)
                .containsExactly("b1/lab-2/co2", "b1/lab-2/tokens", "b1/lab-1/fan", "b1/lab-2/fan");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            put b1/lab-1/fna ("speed", 1)      | did you mean b1/lab-1/fan?
            get b1/lab-1/token ("air")         | did you mean b1/lab-1/tokens?
            rd b1/lab-1-co2 ("ppm", _)         | did you mean b1/lab-1/co2?
            put b1/lab-1/fan ("sped", 1)       | did you mean speed?
            put b1/lab-1/fan ("speed", 50 * 3) | 150 is above the max
            put b1/lab-1/fan ("speed", true)   | speed holds a number
            put b1/lab-1/fan ("speed", ?who)   | this puts a string
            put b1/lab-1/fan ("speed")         | ("point", value)
            rd b1/lab-1/fan (_, 1)             | ("point", value)
            put b1/lab-1/co2 ("ppm", 1)        | the role of ppm is sensor
            get b1/lab-1/fan ("speed", _)      | use rd
            rd b2/door ("alarm", "true")       | alarm holds a boolean
            rd b2/door ("sign", in 1..2)       | a range tests a number
            rd b1/lab-1/co2 ("ppm", ?who)      | ?who is a string
            if ?who > 3                        | needs a number
            put b2/door ("sign", "ééééééééééééééééééééééééé") | at most 48 bytes
            put b3/* ("speed", 1)              | matches no device
            put b1/lab-1/fan ("speed", ?n)     | ?n has no value
            rd clock ("huor", 3)               | did you mean hour?
            rd clock ("date", "25/12/2027")    | write a date of the calendar
            rd clock ("date", "2027-02-30")    | write a date of the calendar
            """)
    void aLineThatCannotWorkIsAMistake(String line, String cause) {
        files.put("rules/b.rules", "rule r\nwhen\n  get b2/door (\"badge\", ?who)\ndo\n  " + line + "\nend\n");
        assertThat(mistakes())
                .singleElement()
                .asString()
                .startsWith("rules/b.rules:5: ")
                .contains(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            gateways.csv  | b3/gw,b2/gv                 | :4: backup 'b2/gv' is not in gateways.csv; did you mean b2/gw?
            gateways.csv  | b3/gw,b3/gw                 | is the gateway itself
            devices.csv   | b2/door,b1/gw,1,yes         | :7: device 'b2/door' is already on line 6
            devices.csv   | b2/a b,b1/gw,1,yes          | U+0020
            devices.csv   | clock,b1/gw,1,yes           | built-in clock
            devices.csv   | b2/x,b1/gw,0,yes            | between 0.001 and 86400
            points.csv    | b2/dor,x,slot,number        | did you mean b2/door?
            points.csv    | b2/door,x,sensr,number      | did you mean sensor?
            points.csv    | b2/door,sign,slot,number    | already has a point
            points.csv    | b2/door,x,slot,number,2,1   | min is above max
            points.csv    | b2/door,x,slot,number,0,1,2 | initial: 2 is above the max
            site.yaml     | time_zome: UTC              | :2: there is no setting 'time_zome'; did you mean time_zone?
            site.yaml     | time_zone: UTC              | Duplicate
            rules/a.rules | bag b2/door                 | already the bag of a device
            rules/a.rules | bag b1/lab-2/tokens         | already declared at rules/a.rules:1
            rules/a.rules | bag {w}/x for w in */ward-* | matches no zone
            rules/a.rules | bag {d}/x for d in b2/door  | matches no zone
            rules/a.rules | rule purge:b1/lab-1 when rd b2/door ("sign", _) do end | already declared
            """)
    void aRowThatIsWrongIsOneMistake(String file, String row, String cause) {
        files.merge(file, row + "\n", String::concat);
        assertThat(mistakes()).singleElement().asString().startsWith(file).contains(cause);
    }

    @Test
    void mistakesOfAllFilesComeInOnePassAndATemplatesAreToldOnce() {
        edit("devices.csv", "b2/gw,10,yes", "b2/gv,ten,yes");
        edit("points.csv", "b1/lab-1/co2,ppm,sensor", "b1/lab-1/co2,ppm,censor");
        edit("site.yaml", "London", "Londn");
        edit(RULES, "get {lab}/tokens", "get {lab}/token");
        assertThat(mistakes())
                .zipSatisfy(
                        List.of(
                                "devices.csv:6: gateway.*",
                                "devices.csv:6: wake_period_s.*",
                                "points.csv:2: role.*",
                                "rules/a.rules:5: .*\\(and 1 more like it\\)",
                                "site.yaml:1: .*did you mean Europe/London\\?"),
                        (mistake, expected) -> assertThat(mistake).matches(expected));
    }

    @Test
    void aMissingTableIsNotBlamedOnTheOthers() {
        files.remove("devices.csv");
        assertThat(mistakes()).singleElement().asString().startsWith("devices.csv: this file is missing");
    }

    @Test
    void aDeviceHasAtMost32PointsAnd16LinesOfARule() {
        for (int point = 0; point < 30; point++) {
            files.merge("points.csv", "b2/door,p" + point + ",slot,number\n", String::concat);
        }
        files.put(RULES, "rule r when\n" + "rd b2/door (\"p1\", _)\n".repeat(17) + "do end");
        assertThat(mistakes())
                .containsExactly(
                        "points.csv:38: b2/door has more than 32 points",
                        "rules/a.rules:18: b2/door: at most 16 lines of a rule may name one device");
    }

    @Test
    void loopsThatMultiplyWithoutEndAreCutShort() {
        for (int building = 3; building < 100; building++) {
            files.merge("devices.csv", "b" + building + "/x,b1/gw,1,yes\n", String::concat);
        }
        files.put(RULES, "bag b1/x for a in *, b in *, c in *, d in *, e in *, f in *, g in *z");
        assertThat(mistakes()).singleElement().asString().contains("narrow its globs");
    }

    @Test
    void aPutThatMatchesItsOwnWhenIsAWarning() {
        edit(RULES, "do\n", "do\n  put {lab}/tokens (\"used\")\n  put {lab}/tokens (\"air\")\n");
        assertThat(load().warnings()).singleElement().asString().contains("a.rules:8:", "own when");
    }

    @Test
    void aMisspeltOptionalColumnIsAWarning() {
        edit("gateways.csv", "backup", "bakup");
        assertThat(load().warnings()).singleElement().asString().contains("did you mean backup?");
    }

    @Test
    void aFolderGivesItsSiteFilesAndNoOthers(@TempDir Path folder) throws IOException {
        Files.createDirectory(folder.resolve("rules"));
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(folder.resolve(file.getKey()), file.getValue());
        }
        Files.write(folder.resolve("rules/._a.rules"), new byte[] {-1});
        Files.writeString(folder.resolve("passwords.txt"), "secret");
        assertThat(SiteFiles.read(folder).files()).isEqualTo(files);
    }

    @Test
    void damagedFilesGiveMistakesOrRulesThatCanBeStored() {
        Random random = new Random(1);
        List<String> names = List.copyOf(files.keySet());
        String scraps = ",;\"\n{}*/-.0e:[# \0";
        int loaded = 0;
        for (int i = 0; i < 3000; i++) {
            Map<String, String> damaged = new TreeMap<>(files);
            damaged.compute(names.get(random.nextInt(names.size())), (name, text) -> {
                int at = random.nextInt(requireNonNull(text).length());
                String scrap = String.valueOf(scraps.charAt(random.nextInt(scraps.length())));
                return new StringBuilder(text)
                        .replace(at, at + random.nextInt(4), scrap)
                        .toString();
            });
            try {
                for (Rule rule : SiteLoader.load(SiteFiles.of(damaged)).rules()) {
                    assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
                }
                loaded++;
            } catch (SiteMistakes refusal) {
                assertThat(refusal.mistakes()).extracting(Mistake::file).isSubsetOf(names);
            }
        }
        assertThat(loaded).isBetween(30, 1500);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rule big for device d in b1/d*\nwhen\nrd {d} (\"v\", 1)\ndo\nput b1/log (WIDE)\nend\nbag b1/log",
                "bag {d}-log for device d in b1/d* holds (WIDE)"
            })
    void aShortSiteThatStandsForTooManyBytesIsAMistake(String rules) {
        addSensors(5_000);
        files.put(RULES, rules.replace("WIDE", ("\"" + "x".repeat(4_000) + "\", ").repeat(31) + "1"));

        assertThat(mistakes()).singleElement().asString().contains("256 MiB of bags and lines");
    }

    @Test
    void aCoordinatorRefusesWhatItsHeapCouldNotHold() {
        addSensors(1_000);
        files.put(RULES, "bag {d}-log for device d in b1/d* holds (\"" + "x".repeat(4_000) + "\")");

        assertThat(SiteLoader.loadWithin(SiteFiles.of(files), 256 << 20).bags()).hasSize(1_000);
        assertThatThrownBy(() -> SiteLoader.loadWithin(SiteFiles.of(files), 64 << 20))
                .hasMessageContaining("heap of 64 MiB");
    }

    @ParameterizedTest
    @ValueSource(strings = {"devices", "limits", "routes"})
    void aCoordinatorWeighsWhatShortRowsStandFor(String many) {
        addSensors(many.equals("devices") ? 12_000 : 1_000);
        files.put(RULES, numbered("bag c#/notes\n", 100));
        String point = SiteLoader.load(SiteFiles.of(files)).devices().stream()
                .filter(device -> device.name().equals("b1/d0"))
                .findAny()
                .orElseThrow()
                .points()
                .get(0)
                .name();
        files.put(
                "alarms.csv",
                "alarm,for,point,above,route\n"
                        + numbered("a#,b1/d*," + point + ",5,\n", many.equals("limits") ? 60 : 0)
                        + numbered("*,,,,r#\n", many.equals("routes") ? 5_000 : 0));

        assertThatThrownBy(() -> SiteLoader.loadWithin(SiteFiles.of(files), 64 << 20))
                .hasMessageContaining("heap of 64 MiB");
    }

    @ParameterizedTest
    @ValueSource(strings = {"?n > 0)", "?n < 100)", "?n in 1..20)", "?n); if ?n > 0", "?n)"})
    void anUndeclaredNumberInAnAlarmGetsAWarningWithTheWordsToWrite(String test) {
        BiFunction<String, String, Site> site = (unit, word) -> SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\ngw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand\nh/panel,gw,1,yes\n",
                "points.csv",
                "device,point,role,type,unit\nh/panel,n,sensor,number," + unit + "\n",
                RULES,
                "rule leak; when; rd h/panel (\"n\", " + test + "; do; alarm \"leak\", " + word + " ?n; end")));

        assertThat(site.apply("", "").warnings()).singleElement().asString().contains("measured ?n", "named ?n");
        assertDeclares(site.apply("l/s", ""), Set.of("n"), Set.of());
        assertDeclares(site.apply("", "measured"), Set.of("n"), Set.of());
        assertDeclares(site.apply("l/s", "named"), Set.of(), Set.of("n"));
        assertThatThrownBy(() -> site.apply("", "named ?n, measured")).hasMessageContaining("both measured and named");
    }

    private static void assertDeclares(Site site, Set<String> measured, Set<String> named) {
        assertThat(site.warnings()).isEmpty();
        assertThat(site.alarmNumbers().of(site.rules().get(0))).isEqualTo(new AlarmNumbers.Declared(measured, named));
    }

    private static String numbered(String row, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> row.replace("#", Integer.toString(index)))
                .collect(Collectors.joining());
    }

    private void addSensors(int count) {
        StringBuilder devices = new StringBuilder();
        StringBuilder points = new StringBuilder();
        for (int index = 0; index < count; index++) {
            devices.append("b1/d" + index + ",b1/gw,60,no,,\n");
            points.append("b1/d" + index + ",v,sensor,number,,,,\n");
        }
        files.merge("devices.csv", devices.toString(), String::concat);
        files.merge("points.csv", points.toString(), String::concat);
    }

    private void edit(String file, String from, String to) {
        files.put(file, requireNonNull(files.get(file)).replace(from, to));
    }

    private Site load() {
        return SiteLoader.load(SiteFiles.of(files));
    }

    private List<String> mistakes() {
        return catchThrowableOfType(SiteMistakes.class, this::load).mistakes().stream()
                .map(Mistake::toString)
                .toList();
    }
}
