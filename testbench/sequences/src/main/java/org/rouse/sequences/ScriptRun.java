package org.rouse.sequences;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.rules.Durations;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;

/** Plays one test on a site of its own, up to its first failure. */
final class ScriptRun {
    /** A Monday. */
    private static final LocalDateTime USUAL_START = LocalDateTime.of(2027, 1, 4, 12, 0);

    private final TestScript script;
    private final BenchSite site;
    private final Expectations expectations;

    ScriptRun(TestScript script, SitePlans plans, ZoneId zone) {
        this.script = script;
        ZonedDateTime start = script.steps().get(0).step() instanceof TestStep.WaitUntil at
                ? at.time()
                : script.steps().get(0).step() instanceof TestStep.WaitUntilNext next
                        ? USUAL_START.with(next.time()).atZone(zone)
                        : USUAL_START.atZone(zone);
        site = new BenchSite(plans, script.buildings(), start);
        expectations = new Expectations(site);
    }

    TestOutcome play() {
        site.start();
        List<TestScript.Written> steps = script.steps();
        boolean startsAt = steps.get(0).step() instanceof TestStep.WaitUntil
                || steps.get(0).step() instanceof TestStep.WaitUntilNext;
        boolean isActing = false;
        for (int index = startsAt ? 1 : 0; index < steps.size(); index++) {
            TestScript.Written written = steps.get(index);
            site.timeline.add("line " + written.line() + ": " + written.text());
            String failure;
            if (written.step() instanceof TestStep.Expect expect) {
                isActing = false;
                failure = expectations.judge(expect);
            } else {
                if (!isActing) {
                    expectations.forgetDecisions();
                }
                isActing = true;
                failure = act(
                        written,
                        index + 1 < steps.size()
                                ? expectedRefusal(steps.get(index + 1).step())
                                : null);
                site.clock.noteNews();
            }
            if (failure != null) {
                return outcome(written.line(), written.text() + ", but " + failure);
            }
        }
        return outcome(script.line(), null);
    }

    private TestOutcome outcome(int line, @Nullable String failure) {
        return new TestOutcome(script.file(), line, script.name(), failure, site.timeline.lines());
    }

    private static TestStep.@Nullable Expect expectedRefusal(TestStep step) {
        return step instanceof TestStep.Expect expect
                        && expect.claim() instanceof TestStep.Refused
                        && !expect.isDenied()
                ? expect
                : null;
    }

    private @Nullable String serve(TestStep.Serve step) {
        for (String device : step.devices()) {
            ServiceOrder.Builder order = ServiceOrder.newBuilder()
                    .setDevice(device)
                    .setForMs(step.isOut() ? StepReader.LONGEST.toMillis() : 0)
                    .setLeaveOut(step.leaveOut())
                    .setBy("an operator")
                    .setWhy("a test")
                    .setMayDisarm(true);
            ShardReply reply = site.ask(
                    site.building(Names.building(device)),
                    ShardRequest.newBuilder().setService(order));
            if (reply.hasMistake()) {
                return reply.getMistake();
            }
        }
        return null;
    }

    /** Gives what went wrong, if anything did. */
    private @Nullable String act(TestScript.Written written, TestStep.@Nullable Expect refusal) {
        TestStep step = written.step();
        ZonedDateTime now = site.clock.time();
        if (step instanceof TestStep.Sense sense) {
            sense.devices().forEach(device -> site.device(device).sense(sense.point(), sense.value()));
        } else if (step instanceof TestStep.Become become) {
            become.devices().forEach(device -> site.setCondition(device, become.condition()));
        } else if (step instanceof TestStep.Serve serve) {
            return serve(serve);
        } else if (step instanceof TestStep.Send send) {
            return send(send, "line-" + written.line(), refusal);
        } else if (step instanceof TestStep.Wait wait) {
            return pass(wait.time());
        } else if (step instanceof TestStep.WaitUntil until) {
            return pass(Duration.between(now, until.time()));
        } else if (step instanceof TestStep.WaitUntilNext next) {
            ZonedDateTime today = now.with(next.time());
            return pass(Duration.between(
                    now, today.isAfter(now) ? today : now.plusDays(1).with(next.time())));
        }
        return null;
    }

    private @Nullable String pass(Duration time) {
        if (time.isNegative() || time.compareTo(StepReader.LONGEST) > 0) {
            return "that time "
                    + (time.isNegative() ? "has passed" : "is over " + Durations.print(StepReader.LONGEST) + " away")
                    + "; only an at in a test's first line sets its start";
        }
        site.runUntil(site.clock.nowUs() + time.toNanos() / 1000, () -> false);
        expectations.acceptThePast();
        return null;
    }

    private @Nullable String send(TestStep.Send send, String key, TestStep.@Nullable Expect refusal) {
        site.settle();
        Submit.Builder submit = Submit.newBuilder()
                .setKey(key)
                .setBy("test")
                .setWhy("a test")
                .setLines(send.resets() ? site.resetting(send.lines()) : send.lines());
        submit.setUrgency(Protos.urgency(send.priority())).setDeadlineMs((int) Limits.DEFAULT_DEADLINE.toMillis());
        ShardReply reply = site.ask(
                site.building(send.building()), ShardRequest.newBuilder().setSubmit(submit));
        site.settle();
        if (!reply.hasAnswer()) {
            return "it is no valid command: " + reply.getMistake() + reply.getUnavailable() + reply.getNotFound();
        }
        Decision decision = reply.getAnswer().getDecision();
        if (decision.getOutcome() == Outcome.COMMITTED) {
            // A rule that the same interlock is refusing meanwhile must not stand in for the command.
            return refusal != null && refusal.time().isZero()
                    ? "it committed, so there was no such refusal as the next line expects"
                    : null;
        }
        return refusal != null ? null : "it was refused, " + TestTimeline.refusal(decision);
    }
}
