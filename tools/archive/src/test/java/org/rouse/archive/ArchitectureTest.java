package org.rouse.archive;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.cli.Main;
import org.rouse.platform.files.DurableFiles;

/** Who may import whom. It lives here because this module sees all the others. */
class ArchitectureTest {
    /** A module may use those that it names, and whatever they may. Each names only earlier ones. */
    private static final String LAYERS = """
            tuples:
            platform:
            rules: tuples
            site: rules
            wire: tuples
            messages: rules wire
            device: wire
            tether: wire platform
            gateway: wire messages platform
            proxy: device gateway
            modbus: proxy
            bacnet: proxy site
            client:
            broker: client
            mqttdevices: proxy broker site
            replication: platform
            shard: messages replication
            coordinator: shard site
            network: platform wire
            api: coordinator network
            node: api modbus bacnet mqttdevices tether
            mqtt: broker platform site
            importer: bacnet
            exporter: bacnet client
            cli: node mqtt importer exporter
            scenario: site
            record: tuples
            hardware: device tether scenario record
            verification: scenario record
            textbook: gateway
            simulation: coordinator modbus bacnet mqttdevices hardware textbook verification
            launch: node client simulation
            sequences: coordinator gateway hardware
            commands: cli launch sequences
            """;

    static final Path ROOT = Path.of("../..");

    private static final String[] PROTOCOL = packages(
            "tuples",
            "rules",
            "wire",
            "device",
            "tether",
            "gateway",
            "proxy",
            "modbus",
            "bacnet",
            "mqttdevices",
            "replication",
            "shard",
            "coordinator",
            "hardware",
            "textbook");

    /** Shells that live beside their interfaces. They are plugged in from outside, and no protocol class may name them. */
    private static final String REAL_DISK = "org.rouse.replication.disk.file";

    private static final String REAL_BUS = "org.rouse.modbus.io";

    private static final String REAL_UDP = "org.rouse.bacnet.io";

    private static final String REAL_BROKER = "org.rouse.mqttdevices.io";

    private static final String REAL_FILES = "org.rouse.proxy.io";

    private static final Pattern OUTSIDE_TYPES = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.Thread",
            "org\\.rouse\\.replication\\.disk\\.file\\..*",
            "org\\.rouse\\.(proxy|modbus|bacnet|mqttdevices)\\.io\\..*",
            "org\\.rouse\\.broker\\..*",
            "org\\.rouse\\.platform\\.files\\..*",
            "java\\.util\\.Timer",
            "java\\.util\\.concurrent\\.(\\w*Executor\\w+|ForkJoin\\w+|ThreadLocalRandom|locks\\.LockSupport)",
            "java\\.security\\.SecureRandom",
            "javax?\\.net\\..*",
            "java\\.nio\\.channels\\.(\\w*Socket\\w*|Datagram\\w*|Selector)",
            "io\\.(netty|vertx)\\..*"));

    private static final Pattern OUTSIDE_CALLS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
            "java\\.time\\.(Clock|InstantSource)\\.(system|tick)\\w*\\(.*",
            "java\\.time\\.\\w+\\.now\\(.*",
            "java\\.lang\\.(Strict)?Math\\.random\\(.*",
            "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
            "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault)\\(.*",
            "java\\.util\\.UUID\\.randomUUID\\(.*",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\.util\\..*\\.(parallel|parallelStream|orTimeout|completeOnTimeout)\\(.*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\([^,]*\\)"));

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.rouse");

    @Test
    void importsPointOneWay() {
        Map<String, List<String>> usable = usable();
        assertThat(PRODUCT.stream().map(ArchitectureTest::module).distinct())
                .containsExactlyInAnyOrderElementsOf(usable.keySet());
        usable.forEach((module, allowed) -> noClasses()
                .that()
                .resideInAnyPackage(packages(module))
                .should()
                .dependOnClassesThat(describe(
                        "are outside " + allowed,
                        used -> used.getPackageName().startsWith("org.rouse.") && !allowed.contains(module(used))))
                .check(PRODUCT));
    }

    @Test
    void productionCodeCannotReachTheTestBench() throws IOException {
        List<String> testBench;
        try (Stream<Path> folders = Files.list(ROOT.resolve("testbench"))) {
            testBench = folders.map(folder -> folder.getFileName().toString()).toList();
        }
        assertThat(testBench).contains("hardware", "launch");
        usable().forEach((module, allowed) -> {
            if (!testBench.contains(module)) {
                assertThat(allowed).as(module).doesNotContainAnyElementsOf(testBench);
            }
        });
    }

    @Test
    void theLauncherKeepsTheTestBenchOffTheClassPathOfEveryOtherCommand() throws IOException {
        Matcher listed = Pattern.compile("(?s)\nin_service='(.*?)'").matcher(Files.readString(ROOT.resolve("rouse")));
        assertThat(listed.find()).isTrue();
        assertThat(listed.group(1).strip().split("\\s+"))
                .containsExactlyInAnyOrderElementsOf(Main.commands().keySet());
    }

    @Test
    void firmwareNeedsNothingOfTheCoordinators() {
        assertThat(usable().get("device")).containsOnly("device", "wire", "tuples");
    }

    @Test
    void protocolCodeTouchesNoClockThreadSocketOrUnseededRandomSource() {
        sealedOff(PROTOCOL).check(PRODUCT);
    }

    @Test
    void filesAreReplacedInOnePlace() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(DurableFiles.class)
                .should()
                .accessField(StandardCopyOption.class, "ATOMIC_MOVE")
                .check(PRODUCT);
    }

    @Test
    void eachWayOutIsCaught() {
        List<String> caught = sealedOff("org.rouse.archive")
                .evaluate(new ClassFileImporter().importClasses(Leaky.class))
                .getFailureReport()
                .getDetails();
        for (String way : List.of("nanoTime", "Instant.now", "Thread", "Socket", "Random.<init>", "shuffle")) {
            assertThat(caught).anyMatch(violation -> violation.contains(way));
        }
    }

    private static ArchRule sealedOff(String... packages) {
        return noClasses()
                .that()
                .resideInAnyPackage(packages)
                .and()
                .resideOutsideOfPackages(REAL_DISK, REAL_BUS, REAL_UDP, REAL_BROKER, REAL_FILES)
                .should()
                .accessTargetWhere(describe("it is a clock, thread, socket or random source", ArchitectureTest::leaks));
    }

    private static boolean leaks(JavaAccess<?> access) {
        return OUTSIDE_TYPES.matcher(access.getTargetOwner().getName()).matches()
                || OUTSIDE_CALLS.matcher(access.getTarget().getFullName()).matches();
    }

    private static Map<String, List<String>> usable() {
        Map<String, List<String>> usable = new LinkedHashMap<>();
        LAYERS.lines().map(line -> List.of(line.split(":? |:$"))).forEach(words -> {
            List<String> allowed = new ArrayList<>(words.subList(0, 1));
            for (String named : words.subList(1, words.size())) {
                assertThat(usable).containsKey(named);
                allowed.addAll(usable.getOrDefault(named, List.of()));
            }
            usable.put(words.get(0), allowed.stream().distinct().toList());
        });
        return usable;
    }

    private static String module(JavaClass type) {
        return type.getPackageName().split("\\.", -1)[2];
    }

    private static String[] packages(String... modules) {
        return List.of(modules).stream()
                .map(module -> "org.rouse." + module + "..")
                .toArray(String[]::new);
    }

    /** Read by the rule, and never run. */
    static final class Leaky {
        List<Object> leak(List<Object> items) {
            LongSupplier clock = System::nanoTime;
            Collections.shuffle(items);
            return List.of(clock, Instant.now(), Thread.currentThread(), new Socket(), new Random());
        }
    }
}
