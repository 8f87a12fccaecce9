package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.gateway.Protocol;
import org.rouse.record.RunRecord;
import org.rouse.replication.LogSizes;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.ResetOptions;
import org.rouse.simulation.ResettingOperator;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.Simulation;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.textbook.Protocols;

/** All that one seed picks: some seconds of traffic and faults, and then a calm in which every device is probed. */
record Trial(
        Scenario drawn,
        ResettingOperator operator,
        Protocol protocol,
        LogSizes logSizes,
        Consumer<SimulatedCampus> mischief) {
    private static final List<LogSizes> SIZES = List.of(
            LogSizes.DEFAULT, new LogSizes(2_048, 4_000, 2_000, 4_096), new LogSizes(4_096, 16_000, 2_000, 16_384));

    /** A longer calm changes nothing that happens before the shorter one would have ended. */
    static Trial of(long seed, Duration calm) {
        return of(seed, calm, false);
    }

    /** @param isAttended whether an operator acknowledges {@code dropped} during the calm */
    static Trial of(long seed, Duration calm, boolean isAttended) {
        Dice dice = new Dice(seed);
        RandomSite randomSite = new RandomSite(dice.split(), seed % 3 == 0);
        String rules =
                ResetOptions.addedTo(RuleGenerator.write(dice.split(), randomSite, "r", dice.between(1, 5)), seed);
        SiteFiles files = randomSite.files(rules);
        Site site = SiteLoader.load(files);
        int spanMs = dice.pick(List.of(3_000, 6_000, 12_000));
        BadDay badDay = new BadDay(seed, spanMs);
        List<Stimulus> stimuli = badDay.addedTo(SoakTraffic.stimuli(dice.split(), randomSite, spanMs), randomSite);
        List<Request> requests = new ArrayList<>(SoakTraffic.requests(dice.split(), randomSite, spanMs));

        int replicas = dice.chance(0.3) ? 5 : 3;
        int coordinators = replicas + (dice.chance(0.15) ? 1 : 0);
        Victims victims = Victims.draw(dice, coordinators, replicas);
        Moments moments = new Moments(dice.split(), stimuli, spanMs);
        List<Fault> faults = badDay.addedToFaults(new FaultPlan(randomSite, site.rules(), moments, victims).draw());
        ExtraFaults mischief = new ExtraFaults(dice.split(), randomSite, rules, moments, victims);
        OperatorActions operatorActions = new OperatorActions(dice.split(), moments, victims);
        Duration healed = Collections.max(List.of(moments.lastEnd(), badDay.end()));
        requests.addAll(Recovery.probes(site, healed, calm));
        Settings settings = Settings.of(seed, Duration.ofMillis(dice.between(0, spanMs / 2)), healed.plus(calm))
                .withCluster(coordinators, replicas)
                .withRadio(Radios.draw(dice, seed))
                .withWire(wire(dice.split()))
                .withFaults(faults);
        return new Trial(
                new Scenario(files, site, settings, randomSite.links(), stimuli, requests),
                new ResettingOperator(seed, Recovery::isProbe, healed.toNanos() / 1000),
                dice.chance(0.2) ? Protocols.TEXTBOOK : Protocol.WAKE_AWARE,
                dice.pick(SIZES),
                ((Consumer<SimulatedCampus>) mischief::begin)
                        .andThen(operatorActions::begin)
                        .andThen(new Starvation(seed, randomSite, victims, spanMs)::begin)
                        .andThen(new Brownouts(seed, site, spanMs)::begin)
                        .andThen(campus ->
                                SickNodes.begin(campus, seed, randomSite.gateways(), victims.stoppable(), spanMs))
                        .andThen(campus ->
                                Recovery.acknowledgeDropped(campus, site, healed, isAttended ? calm : Duration.ZERO)));
    }

    /** After the play it has the operator's resets too. */
    Scenario scenario() {
        return operator.addedTo(drawn);
    }

    /** Only once, as the mischief draws while it goes. */
    RunRecord play() {
        return Simulation.run(
                drawn,
                protocol,
                new Simulation.Economy(logSizes, true, true),
                progress -> {},
                mischief.andThen(operator::begin));
    }

    private static Settings.Wire wire(Dice dice) {
        return dice.chance(0.85)
                ? Settings.Wire.PERFECT
                : new Settings.Wire(
                        Duration.ofMillis(dice.pick(List.of(2, 10, 50))), dice.pick(List.of(0.0, 0.0, 0.01)));
    }
}
