package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.hardware.MemoryFlash;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** An edit that would disarm a safety rule or lose tuples is refused, unless its author names that. */
class HarmfulEditTest {
    private static final String POINTS = """
            b1/lab/smoke,alarm,sensor,boolean,,false,,
            b1/lab/fan-a,speed,actuator,number,100,80,,
            b1/lab/fan-b,speed,actuator,number,200,80,,
            b2/vent,open,actuator,number,1,0,,
            b1/desk,token,slot,number,,1,,
            b1/desk,lamp,actuator,number,9,0,,
            b1/bell,call,event,number,,,,never
            """;
    private static final String RULES = """
            bag b1/hours holds ("pump", 0)
            rule smoke for z in b1/lab; priority safety
            when; rd {z}/smoke ("alarm", true)
            do; put {z}/fan-* ("speed", 0); put b2/vent ("open", 1); end
            """;
    private static final EditWaivers DISARM = new EditWaivers(false, List.of("smoke"), List.of());

    private final EditedCampus site = new EditedCampus(files("", ""), id -> new MemoryFlash());

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "number,100,80|number,90,80|b1/lab/fan-a would take no part until it is installed",
                "open,actuator,number,1|open,actuator,number,2|b2/vent would take no part",
                "b1/bell,call|b1/lab/smoke,heat,sensor,number,,,,\\nb1/bell,call|b1/lab/smoke would take no part",
                "b1/lab/fan-a,b1/gw,|b1/lab/fan-a,b1/gw-2,|the keys of b1/gw-2",
                "(b1/lab/fan-a,b1/gw,5,yes,)[0-9a-f]*|$100000000000000a1|its new unit has joined",
                "b1/lab/fan-b,.*\\n|''|no longer name b1/lab/fan-b",
                "b1/lab/fan-b,|b1/lab/blower,|no longer name b1/lab/fan-b",
                "priority safety|priority normal|a lower priority",
                "(?s)rule smoke.*|''|the new site lacks it"
            })
    void anEditThatDisarmsASafetyRuleIsRefusedAndTheRuleGoesOnWorking(String was, String is, String why) {
        SiteFiles edit = files(was, is);
        assertRefused(edit, EditWaivers.NONE, "the safety rule smoke:b1/lab", why);
        assertRefused(edit, new EditWaivers(true, List.of("smok", "other:*"), List.of("*")), "--disarm smoke:b1/lab");

        site.sample("b1/lab/smoke", "alarm", Value.of(true));
        assertThat(site.tuples("b1/lab/fan-a")).containsExactly("(\"speed\", 0)");
        boolean removesALatchedFan = was.startsWith("b1/lab/fan-b") && is.isEmpty();
        assertThat(apply(edit, new EditWaivers(removesALatchedFan, DISARM.disarm(), DISARM.dropTuples()))
                        .changed())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "rule smoke|rule fire",
                "\"speed\", 0|\"speed\", 5",
                "lamp,actuator,number,9|lamp,actuator,number,8",
                "b1/lab/fan-b,|b1/lab/fan-c,",
                "fan-a,b1/gw,5|fan-a,b1/gw,4",
                "(fan-b,b1/gw.*),no|$1,yes",
                "bag b1/hours|bag b1/runs",
                "b1/desk,token.*\\n|''",
                "b1/bell,.*\\n|''"
            })
    void anEditThatDoesNeitherNeedsNoConsent(String was, String is) {
        assertThat(apply(files(was, is), EditWaivers.NONE).changed()).isTrue();
        assertThat(site.alarms("b1", "discarded")).isEmpty();
    }

    @Test
    void theEditThatEndsAMismatchNeedsNoConsent() {
        apply(files("number,100,80", "number,90,80"), DISARM);
        site.pass(5);

        apply(files("", ""), EditWaivers.NONE);
        site.pass(20);
        site.sample("b1/lab/smoke", "alarm", Value.of(true));

        assertThat(site.tuples("b1/lab/fan-a")).containsExactly("(\"speed\", 0)");
    }

    @Test
    void aSilentDeviceMayBeRemovedButNotBeLeftToComeBackAsAMismatch() {
        site.device("b1/lab/fan-b", Action.JAM, true);
        site.pass(120);

        assertRefused(files("number,200", "number,190"), EditWaivers.NONE, "b1/lab/fan-b would take no part");
        assertThat(apply(files("b1/lab/fan-b,.*\\n", ""), EditWaivers.NONE).changed())
                .isTrue();
    }

    @Test
    void aWorkingUnitOfASafetyRuleIsReplacedOnlyWithConsentAndASilentOneWithout() {
        EditedCampus unlisted = new EditedCampus(files(",[0-9a-f]{16},", ",,"), id -> new MemoryFlash());
        RecoveryOrders repairs = new RecoveryOrders(unlisted.node());

        assertThatThrownBy(() -> unlisted.await(repairs.replace("b1/lab/smoke", 2, "ann")))
                .hasMessageContaining("--disarm smoke:b1/lab");

        unlisted.device("b1/lab/smoke", Action.JAM, true);
        unlisted.pass(120);
        assertThat(unlisted.await(repairs.replace("b1/lab/smoke", 2, "ann")).changed())
                .isTrue();
        assertThat(unlisted.await(repairs.replace("b1/lab/fan-a", 2, "ann", List.of("smoke")))
                        .changed())
                .isTrue();
    }

    @Test
    void aRuleOnTheSameBagsDoesNotStandInForOneThatGoes() {
        String clear = RULES.substring(RULES.indexOf("rule"))
                .replace("smoke for", "clear for")
                .replace("true", "false");
        apply(files("bag b1/notes", "bag b1/notes\n" + clear), EditWaivers.NONE);

        assertRefused(files("rule smoke", "rule clear"), EditWaivers.NONE, "smoke:b1/lab would be disarmed");
        assertRefused(files("rule smoke", "rule fire"), EditWaivers.NONE, "would be disarmed");
    }

    @Test
    void theRuleOfOneDeviceGoesWithoutConsentWhenThatIsMarkedOutOfService() {
        SiteFiles each = files(
                "bag b1/notes",
                "bag b1/notes\nrule stop for device d in b1/lab/fan-*; priority safety; when; rd b1/notes (1); do; put {d} (\"speed\", 0); end");
        apply(each, EditWaivers.NONE);

        assertThat(apply(edited(each, "(fan-b,b1/gw.*),no", "$1,yes"), EditWaivers.NONE)
                        .changed())
                .isTrue();
    }

    @Test
    void aNewSafetyRuleMayComeWithThePointThatItNeeds() {
        SiteFiles edit = edited(
                files("b1/bell,call", "b1/bell,panic,sensor,boolean,,,,\nb1/bell,call"),
                "bag b1/notes",
                "bag b1/notes\nrule panic; priority safety; when; rd b1/bell (\"panic\", true); do; put b1/notes (1); end");

        assertThat(apply(edit, EditWaivers.NONE).changed()).isTrue();
    }

    @Test
    void aDeviceThatHasNeverJoinedMayBeChanged() {
        SiteFiles planned =
                EditedCampus.files("b1/lab/fan-z,speed,actuator,number,100,0,,\n" + POINTS, RULES, Map.of());
        apply(edited(planned, "", ""), EditWaivers.NONE);

        assertThat(apply(edited(planned, "number,100,0", "number,90,0"), EditWaivers.NONE)
                        .changed())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "bag b1/hours|bag b1/runs|b1/hours|(\"pump\", 57)",
                "bag b1/hours.*|''|b1/hours|(\"pump\", 57)",
                "b1/desk,token.*\\n|''|b1/desk|(\"token\", 2)",
                "token,slot,number,,1|token,slot,string,,|b1/desk|(\"token\", 2)",
                "b1/desk,|b2/desk,|b1/desk|(\"token\", 2)",
                "b1/bell,.*\\n|''|b1/bell|(\"call\", 3)"
            })
    void anEditThatLosesTuplesIsRefusedUnlessTheirBagIsNamed(String was, String is, String bag, String tuple) {
        site.commit("set b1/hours (\"pump\", 57); put b1/desk (\"token\", 2)");
        site.sample("b1/bell", "call", Value.of(3));
        SiteFiles edit = files(was, is);

        assertRefused(edit, EditWaivers.NONE, bag + " would lose 1 tuple, " + tuple, "--drop-tuples " + bag);
        assertRefused(edit, new EditWaivers(true, List.of("*"), List.of("b1/notes", "b2/*")), bag);
        assertThat(site.tuples(bag)).contains(tuple);

        apply(edit, new EditWaivers(false, List.of(), List.of(bag)));
        assertThat(site.alarms("b1", "discarded")).singleElement().satisfies(alarm -> assertThat(alarm.getText())
                .contains(bag + " has lost 1 tuple, " + tuple));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "bag b1/notes|''|put b1/notes (7)|b1/notes|(7)",
                "b1/desk,token.*\\n|''|put b1/desk (\"token\", 2)|b1/kept-3-1|(\"token\", 2)",
                "b1/desk,.*\\n|''|put b1/desk (\"token\", 2)|b1/kept-3-1|(\"token\", 2)"
            })
    void aTupleThatIsCommittedAfterItsBagWasLookedAtIsKeptUntilItIsTaken(
            String was, String is, String put, String keptIn, String tuple) {
        SiteFiles edit = files(was, is);
        commitBehindTheLook(edit, put);

        assertThat(site.alarms("b1", "discarded")).isEmpty();
        assertThat(site.alarms("b1", "kept")).singleElement().satisfies(alarm -> assertThat(alarm.getText())
                .contains(tuple, "the bag " + keptIn));
        String leader = requireNonNull(site.campus.leaderOf("b1"));
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, true);
        site.pass(5);
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, false);
        site.pass(20);
        apply(replaced(edit, "\"speed\", 0", "\"speed\", 1"), new EditWaivers(false, List.of(), List.of("*")));
        assertThat(site.tuples(keptIn)).containsExactly(tuple);

        site.commit("get " + keptIn + " " + tuple);
        apply(edit, EditWaivers.NONE);
        assertThat(site.ask(
                                "b1",
                                ShardRequest.newBuilder()
                                        .setRead(ReadBag.newBuilder().setBag(keptIn)))
                        .hasNotFound())
                .isTrue();
    }

    @Test
    void aBagThatWasKeptHasItsTuplesWhenTheSiteHasItAgain() {
        commitBehindTheLook(files("bag b1/hours.*", ""), "put b1/hours (\"fan\", 3)");

        apply(files("", ""), EditWaivers.NONE);

        assertThat(site.tuples("b1/hours")).containsExactly("(\"pump\", 0)", "(\"fan\", 3)");
    }

    /** The edit also removes a bag of b2, whose answer is held up, so the commit comes after the look at b1 and before the change. */
    private void commitBehindTheLook(SiteFiles edit, String lines) {
        apply(files("bag b1/notes", "bag b1/notes\nbag b2/spare"), EditWaivers.NONE);
        site.campus.network().meddle((from, mailbox) -> List.of(mailbox.equals("returns/b2") ? 2_000_000L : 0L));
        CompletableFuture<InstalledSite> applied = site.apply(edit, false);
        site.passMs(200);
        site.commit(lines);
        site.campus.network().meddle(SimulatedNetwork.Meddler.NONE);
        site.await(applied);
    }

    @Test
    void goingBackToAnEarlierVersionIsJudgedAsAnyEditIs() {
        apply(files("bag b1/notes", "bag b1/notes\nbag b1/log"), EditWaivers.NONE);
        site.commit("put b1/log (1); put b1/log (2)");

        assertRefused(site.await(site.node().source(1)), EditWaivers.NONE, "b1/log would lose 2 tuples");
    }

    @Test
    void anEditOfWhatABagOrAPointStartsWithIsToldToChangeNothing() {
        InstalledSite applied = apply(
                edited(files("\"pump\", 0", "\"pump\", 1"), "lamp,actuator,number,9,0", "lamp,actuator,number,9,5"),
                EditWaivers.NONE);

        assertThat(applied.warnings())
                .anyMatch(warning -> warning.startsWith("b1/hours keeps the tuples that it has"))
                .anyMatch(warning -> warning.startsWith("lamp of b1/desk keeps its value"));
        assertThat(apply(files("\"pump\", 0", "\"pump\", 1"), EditWaivers.NONE).warnings())
                .noneMatch(warning -> warning.contains("b1/hours"));
    }

    @Test
    void aDeadUnitThatIsOutOfServiceIsReplacedWithoutConsent() {
        EditedCampus unlisted = new EditedCampus(files(",[0-9a-f]{16},", ",,"), id -> new MemoryFlash());
        unlisted.device("b1/lab/smoke", Action.JAM, true);
        unlisted.pass(120);
        ServiceOrder.Builder order = ServiceOrder.newBuilder()
                .setDevice("b1/lab/smoke")
                .setForMs(3_600_000)
                .setBy("ann")
                .setWhy("dead")
                .setMayDisarm(true);
        assertThat(unlisted.ask("b1", ShardRequest.newBuilder().setService(order))
                        .getMistake())
                .isEmpty();

        assertThat(unlisted.await(new RecoveryOrders(unlisted.node()).replace("b1/lab/smoke", 2, "ann"))
                        .changed())
                .isTrue();
    }

    @Test
    @KnownBug(name = "replace-drops-its-reason", failsWith = "of which one says stolen")
    void theReasonForAReplacementIsOnRecord() {
        EditedCampus unlisted = new EditedCampus(files(",[0-9a-f]{16},", ",,"), id -> new MemoryFlash());
        unlisted.await(new RecoveryOrders(unlisted.node().because(() -> "stolen")).replace("b1/desk", 2, "ann"));

        assertThat(unlisted.await(unlisted.node()
                                .actions(Recall.newBuilder().setLimit(10).build()))
                        .getActionsList())
                .extracting(action -> action.getWhy())
                .as("reasons, of which one says stolen")
                .anyMatch(why -> why.contains("stolen"));
    }

    private void assertRefused(SiteFiles edit, EditWaivers editWaivers, String... why) {
        long before = site.node().siteVersion();
        assertThatThrownBy(() -> apply(edit, editWaivers))
                .hasRootCauseInstanceOf(MistakeException.class)
                .hasMessageContainingAll(why);
        assertThat(site.node().siteVersion()).isEqualTo(before);
    }

    private InstalledSite apply(SiteFiles files, EditWaivers editWaivers) {
        return site.await(site.node().apply(files, "ann", "an edit", 0, List.of(), editWaivers));
    }

    private static SiteFiles files(String was, String is) {
        return edited(EditedCampus.files(POINTS, RULES, Map.of()), was, is);
    }

    private static SiteFiles replaced(SiteFiles site, String was, String is) {
        Map<String, String> files = new TreeMap<>(site.files());
        files.replaceAll((file, text) -> text.replace(was, is));
        return SiteFiles.of(files);
    }

    /** With the columns that these tests need, and then with a regular expression replaced in every file. */
    private static SiteFiles edited(SiteFiles site, String was, String is) {
        Map<String, String> files = new TreeMap<>(site.files());
        files.replaceAll((file, text) -> text.replace("momentary\n", "momentary,expires_s\n")
                .replace("hardware_id\n", "hardware_id,out_of_service\n")
                .replaceAll("(,[0-9a-f]{16})\n", "$1,no\n")
                .replaceAll(was, is.replace("\\n", "\n")));
        return SiteFiles.of(files);
    }
}
