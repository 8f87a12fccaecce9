package org.rouse.shard.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ConditionData;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.Finding;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Compared;
import org.rouse.shard.proto.EventCheck;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Numbered;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.LastingEvents;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.HoldTerms;

/**
 * Asks the devices of a paused shard whether their actuators and slots have the values and holds that the store says, and whether they have its lasting events and no others. Each question is a part
 * that is never committed, so nothing moves, and a device answers it in whatever incarnation it has.
 * A question ends all of its device's earlier parts, so it waits until they have been applied.
 */
final class DeviceComparison {
    private static final int AT_ONCE_IN_A_CELL = 6;
    private static final long PATIENCE_US = 10_000_000;

    private final LeaderContext context;
    private final Cells cells;
    private final Predicate<DeviceSpec> hasOpenParts;
    private final Map<String, ArrayDeque<Inquiry>> queuedByCell = new LinkedHashMap<>();
    private final Map<String, Inquiry> running = new LinkedHashMap<>();
    private final Set<Finding> findings = new LinkedHashSet<>();
    private int agreeing;
    private int waiting;

    /** Whether {@code op} is met once these tuples of its point have been taken. */
    private record Question(List<DeviceOp> taken, DeviceOp op) {
        Question(DeviceOp op) {
            this(List.of(), op);
        }

        Question sparing(long event) {
            return new Question(
                    taken.stream().filter(get -> get.getEvent() != event).toList(), op);
        }

        Stream<DeviceOp> ops() {
            return Stream.concat(
                    taken.stream().map(get -> get.toBuilder()
                            .setVerb(Verb.GET)
                            .setPoint(op.getPoint())
                            .build()),
                    Stream.of(op));
        }
    }

    private static final class Inquiry {
        final DeviceSpec device;
        final ArrayDeque<Question> questions;
        /** Zero until it has been asked. */
        long number;

        long untilUs;
        boolean agrees = true;

        /** In another incarnation, an event's number may be another event's. */
        boolean isInTheBagsIncarnation = true;

        boolean hasOtherEvents;
        final List<Entry> foundEvents = new ArrayList<>();

        Inquiry(DeviceSpec device, ArrayDeque<Question> questions) {
            this.device = device;
            this.questions = questions;
        }
    }

    DeviceComparison(
            LeaderContext context, Cells cells, Collection<DeviceSpec> devices, Predicate<DeviceSpec> hasOpenParts) {
        this.hasOpenParts = hasOpenParts;
        this.context = context;
        this.cells = cells;
        for (DeviceSpec device : devices) {
            ArrayDeque<Question> questions = questions(device);
            if (!context.state().device(device.getName()).fits()) {
                findings.add(Finding.newBuilder()
                        .setDevice(device.getName())
                        .setKind(Finding.Kind.REFUSES)
                        .build());
            } else if (!questions.isEmpty()) {
                waiting++;
                queuedByCell
                        .computeIfAbsent(device.getCell(), any -> new ArrayDeque<>())
                        .add(new Inquiry(device, questions));
            }
        }
        context.state()
                .epoch()
                .droppedHolds()
                .forEach(hold -> findHeld(
                        hold.getBag(), hold.getEntry().getTuple().getFields(0).getText()));
        for (int started = 0; started < AT_ONCE_IN_A_CELL; started++) {
            queuedByCell.keySet().forEach(this::startNext);
        }
    }

    void writeTo(Mended.Builder answer) {
        answer.setAgreeing(agreeing).setWaiting(waiting).addAllFindings(findings);
    }

    boolean isOver() {
        return waiting == 0;
    }

    boolean heardAll() {
        return findings.stream().noneMatch(finding -> finding.getKind() == Finding.Kind.UNHEARD);
    }

    /** The roster's floor is above the question under way, so it needs a new number. */
    void sessionOpened(DeviceSpec device) {
        Inquiry inquiry = running.get(device.getName());
        if (inquiry != null && inquiry.number > 0) {
            ask(inquiry);
        }
    }

    void heard(DeviceSpec device, GatewayItem item) {
        Inquiry inquiry = running.get(device.getName());
        if (inquiry == null) {
            return;
        }
        if (item.hasJoin()) {
            giveUp(inquiry, Finding.Kind.BLANK);
        } else if (item.hasVote() && isAsking(device, item.getVote().getNumber())) {
            DeviceState state = context.state().device(device.getName());
            EventCheck check = state.eventCheck();
            inquiry.isInTheBagsIncarnation &=
                    item.getIncarnation() == (check == null ? state.incarnation() : check.getIncarnation());
            inquiry.agrees &=
                    inquiry.isInTheBagsIncarnation || lastingEvents(device).isEmpty();
            answered(inquiry, item.getVote().getAnswer());
        }
    }

    /** Whether the device's part with this number still awaits its answer. */
    boolean isAsking(DeviceSpec device, long number) {
        Inquiry inquiry = running.get(device.getName());
        return inquiry != null && inquiry.number == number && number > 0;
    }

    void tick() {
        for (Inquiry inquiry : List.copyOf(running.values())) {
            if (context.steadyUs() >= inquiry.untilUs) {
                giveUp(inquiry, Finding.Kind.UNHEARD);
            } else if (inquiry.number == 0 && !hasOpenParts.test(inquiry.device)) {
                ask(inquiry);
            }
        }
    }

    private ArrayDeque<Question> questions(DeviceSpec device) {
        ArrayDeque<Question> questions = new ArrayDeque<>();
        for (int index = 0; index < device.getPointsCount(); index++) {
            PointSpec.Role role = device.getPoints(index).getRole();
            if (role != PointSpec.Role.ACTUATOR && role != PointSpec.Role.SLOT) {
                continue;
            }
            DeviceOp none =
                    DeviceOp.newBuilder().setPoint(index).setVerb(Verb.NONE).build();
            List<ValueData> stored = context.state().shardBags().entries(device.getName()).stream()
                    .filter(entry -> Plan.pointIndex(device, entry.tuple().get(0)) == none.getPoint())
                    .map(entry -> Protos.data(entry.tuple().get(1)))
                    .toList();
            for (ValueData value : new LinkedHashSet<>(stored)) {
                questions.add(new Question(DeviceOp.newBuilder()
                        .setPoint(index)
                        .setCondition(ConditionData.newBuilder()
                                .setKind(ConditionData.Kind.EQUAL)
                                .setOperand(value))
                        .build()));
            }
            if (stored.isEmpty() || role == PointSpec.Role.SLOT) {
                questions.add(new Question(
                        stored.stream()
                                .map(value ->
                                        DeviceOp.newBuilder().setValue(value).build())
                                .toList(),
                        none));
            }
            if (role == PointSpec.Role.ACTUATOR) {
                questions.add(new Question(DeviceOp.newBuilder()
                        .setPoint(index)
                        .setEvent(digestOfHolds(device, device.getPoints(index)))
                        .build()));
            }
        }
        for (Entry event : lastingEvents(device)) {
            questions.add(new Question(DeviceOp.newBuilder()
                    .setPoint(Plan.pointIndex(device, event.tuple().get(0)))
                    .setEvent(DeviceTupleIds.sampleNumber(event.id()))
                    .build()));
        }
        EventCheck check = context.state().device(device.getName()).eventCheck();
        for (int index = 0; check != null && index < device.getPointsCount(); index++) {
            askForOtherEvents(device, index, check.getLogInDoubt(), questions);
        }
        return questions;
    }

    /** A join tells of the expiring events in the bag, and a pause of those that it hears. Only a log in doubt can lack any more. */
    private void askForOtherEvents(DeviceSpec device, int index, boolean isLogInDoubt, ArrayDeque<Question> questions) {
        PointSpec point = device.getPoints(index);
        if (point.getRole() != PointSpec.Role.EVENT) {
            return;
        }
        List<DeviceOp> stored = context.state().shardBags().entries(device.getName()).stream()
                .filter(entry -> Plan.pointIndex(device, entry.tuple().get(0)) == index)
                .map(entry -> DeviceOp.newBuilder()
                        .setEvent(DeviceTupleIds.sampleNumber(entry.id()))
                        .build())
                .toList();
        if (LastingEvents.areOf(point) || (isLogInDoubt && stored.isEmpty())) {
            questions.add(new Question(
                    stored,
                    DeviceOp.newBuilder().setPoint(index).setVerb(Verb.NONE).build()));
        }
    }

    private Stream<Entry> eventsNamed(DeviceSpec device, DeviceOp question) {
        return lastingEvents(device).stream()
                .filter(event -> DeviceTupleIds.sampleNumber(event.id()) == question.getEvent()
                        && Plan.pointIndex(device, event.tuple().get(0)) == question.getPoint());
    }

    private void find(Finding.Kind kind, DeviceSpec device, Entry event) {
        findings.add(Finding.newBuilder()
                .setDevice(device.getName())
                .setKind(kind)
                .setPoint(device.getPoints(Plan.pointIndex(device, event.tuple().get(0)))
                        .getName())
                .setStored(Protos.data(event.tuple().get(1)))
                .build());
    }

    private List<Entry> lastingEvents(DeviceSpec device) {
        return LastingEvents.of(context.state(), device);
    }

    /** Of those that resuming would give it, and a momentary point is given none. */
    private long digestOfHolds(DeviceSpec device, PointSpec point) {
        return HoldTerms.digest(point.getMomentary() ? LongStream.empty() : longHolds(device, point));
    }

    private LongStream longHolds(DeviceSpec device, PointSpec point) {
        return context.state().device(device.getName()).output(point.getName()).holds().stream()
                .filter(hold -> ActuatorHolds.outlastsAJoin(hold, context.steadyUs()))
                .mapToLong(ActuatorHolds::id);
    }

    /** The points on which resuming now would end a hold before its time. */
    private List<String> briefHolds(String device) {
        return context.state().device(device).holds().stream()
                .filter(hold -> ActuatorHolds.isBrief(hold)
                        && ActuatorHolds.endsUs(hold, context.steadyUs()) > context.steadyUs())
                .map(ActuatorHolds::point)
                .toList();
    }

    private void startNext(String cell) {
        Inquiry inquiry = queuedByCell.getOrDefault(cell, new ArrayDeque<>()).poll();
        if (inquiry != null) {
            running.put(inquiry.device.getName(), inquiry);
            if (hasOpenParts.test(inquiry.device)) {
                awaitAnswer(inquiry);
            } else {
                ask(inquiry);
            }
        }
    }

    private void awaitAnswer(Inquiry inquiry) {
        DeviceSpec device = inquiry.device;
        inquiry.untilUs =
                context.steadyUs() + PATIENCE_US + (device.getOnDemand() ? 0 : 4_000L * device.getWakePeriodMs());
    }

    private void ask(Inquiry inquiry) {
        DeviceSpec device = inquiry.device;
        inquiry.number = context.state().device(device.getName()).nextNumber();
        awaitAnswer(inquiry);
        context.log()
                .record(Fact.newBuilder()
                        .setNumbered(Numbered.newBuilder()
                                .addParts(PartId.newBuilder()
                                        .setDevice(device.getName())
                                        .setNumber(inquiry.number))));
        send(inquiry);
    }

    /** The floor also ends the locks of a past that the log has lost. */
    private void send(Inquiry inquiry) {
        ShardItem.Builder item = ShardItem.newBuilder()
                .setFloor(inquiry.number)
                .setPrepare(Prepare.newBuilder()
                        .setNumber(inquiry.number)
                        .addAllOps(inquiry.questions
                                .element()
                                .ops()
                                .map(context.state().device(inquiry.device.getName())::onDevice)
                                .toList())
                        .setEffort(Effort.newBuilder()
                                .setTransaction(context.uniqueId())
                                .setWidth(1)));
        context.log().afterCommit(() -> cells.send(inquiry.device, item));
    }

    private void answered(Inquiry inquiry, Vote.Answer answer) {
        Question whole = inquiry.questions.remove();
        DeviceOp question = whole.op;
        PointSpec point = inquiry.device.getPoints(question.getPoint());
        boolean isOfHolds = question.getEvent() != 0 && point.getRole() == PointSpec.Role.ACTUATOR;
        boolean endsAHoldUntold = isOfHolds
                && answer == Vote.Answer.REFUSED
                && point.getMomentary()
                && longHolds(inquiry.device, point).findAny().isPresent();
        if (!whole.taken.isEmpty()) {
            if (!counted(inquiry, whole, answer)) {
                giveUp(inquiry, Finding.Kind.REFUSES);
                return;
            }
        } else if (answer == Vote.Answer.NOK || endsAHoldUntold) {
            differs(inquiry, question);
        } else if (answer != Vote.Answer.OK && !(isOfHolds && answer == Vote.Answer.REFUSED)) {
            // A device that has just answered for the value, and refuses only the holds, has firmware that cannot tell
            // them.
            giveUp(inquiry, Finding.Kind.REFUSES);
            return;
        } else if (point.getRole() == PointSpec.Role.EVENT && question.getEvent() != 0) {
            eventsNamed(inquiry.device, question).forEach(inquiry.foundEvents::add);
        }
        if (inquiry.questions.isEmpty()) {
            finish(inquiry, true);
        } else {
            ask(inquiry);
        }
    }

    /** Takes the answer to whether a point has just the stored tuples. False if it says nothing of that. */
    private boolean counted(Inquiry inquiry, Question question, Vote.Answer answer) {
        if (question.op.getVerb() == Verb.RD) {
            return answer == Vote.Answer.NOK;
        }
        if (answer == Vote.Answer.NOK) {
            inquiry.agrees = false;
            inquiry.hasOtherEvents |=
                    inquiry.device.getPoints(question.op.getPoint()).getRole() == PointSpec.Role.EVENT;
            findings.add(Finding.newBuilder()
                    .setDevice(inquiry.device.getName())
                    .setPoint(inquiry.device.getPoints(question.op.getPoint()).getName())
                    .setStoredTuples(question.taken.size())
                    .build());
        } else if (answer == Vote.Answer.REFUSED) {
            // A device checks a part before it looks for room to lock it. One that lacks only room says nok to the
            // opposite.
            inquiry.questions.addFirst(new Question(
                    question.taken, question.op.toBuilder().setVerb(Verb.RD).build()));
        }
        return answer == Vote.Answer.OK || answer == Vote.Answer.NOK || answer == Vote.Answer.REFUSED;
    }

    private void differs(Inquiry inquiry, DeviceOp question) {
        PointSpec point = inquiry.device.getPoints(question.getPoint());
        ValueData asked = question.getCondition().getOperand();
        if (point.getRole() == PointSpec.Role.EVENT && question.getEvent() != 0) {
            inquiry.agrees = false;
            eventsNamed(inquiry.device, question).forEach(event -> find(Finding.Kind.DIFFERS, inquiry.device, event));
            // The question for other events must not try to take this one.
            List<Question> rest = List.copyOf(inquiry.questions);
            inquiry.questions.clear();
            rest.forEach(later -> inquiry.questions.add(
                    later.op.getPoint() == question.getPoint() ? later.sparing(question.getEvent()) : later));
        } else if (question.getEvent() != 0) {
            inquiry.agrees = false;
            findHeld(inquiry.device.getName(), point.getName());
        } else if (point.getMomentary() && question.getVerb() == Verb.RD && !asked.equals(point.getInitial())) {
            // Resuming gives it its value at rest, and not its last command.
            DeviceOp.Builder atRest = question.toBuilder();
            atRest.getConditionBuilder().setOperand(point.getInitial());
            inquiry.questions.addFirst(new Question(atRest.build()));
        } else {
            inquiry.agrees = false;
            inquiry.hasOtherEvents |= point.getRole() == PointSpec.Role.EVENT;
            inquiry.questions.removeIf(later -> !later.taken.isEmpty() && later.op.getPoint() == question.getPoint());
            Finding.Builder finding =
                    Finding.newBuilder().setDevice(inquiry.device.getName()).setPoint(point.getName());
            findings.add((question.getVerb() == Verb.RD ? finding.setStored(asked) : finding).build());
        }
    }

    private void findHeld(String device, String point) {
        findings.add(Finding.newBuilder()
                .setDevice(device)
                .setKind(Finding.Kind.HELD)
                .setPoint(point)
                .build());
    }

    private void giveUp(Inquiry inquiry, Finding.Kind kind) {
        inquiry.agrees = false;
        findings.add(Finding.newBuilder()
                .setDevice(inquiry.device.getName())
                .setKind(kind)
                .build());
        finish(inquiry, false);
    }

    private void finish(Inquiry inquiry, boolean hasAnswered) {
        if (inquiry.number > 0) {
            ShardItem.Builder release = ShardItem.newBuilder().setRelease(inquiry.number);
            context.log().afterCommit(() -> cells.send(inquiry.device, release));
        }
        running.remove(inquiry.device.getName());
        waiting--;
        String name = inquiry.device.getName();
        List<String> cutShort = briefHolds(name);
        cutShort.forEach(point -> findHeld(name, point));
        agreeing += inquiry.agrees && cutShort.isEmpty() ? 1 : 0;
        EventCheck check = context.state().device(name).eventCheck();
        if (context.plan().interlocks().names(name)
                || check != null
                || !lastingEvents(inquiry.device).isEmpty()) {
            boolean keepsItsHolds = context.state().epoch().droppedHolds().stream()
                    .noneMatch(hold -> hold.getBag().equals(name));
            Compared.Builder compared =
                    Compared.newBuilder().setDevice(name).setAgrees(inquiry.agrees && keepsItsHolds);
            if (check != null) {
                compared.setEvents(hasAnswered ? withEventsFound(inquiry, check) : check);
            }
            context.log().record(Fact.newBuilder().setCompared(compared));
        }
        startNext(inquiry.device.getCell());
    }

    private EventCheck withEventsFound(Inquiry inquiry, EventCheck before) {
        EventCheck.Builder check =
                before.toBuilder().setAnswered(true).clearFound().setHasOthers(inquiry.hasOtherEvents);
        boolean willAct = LastingEvents.canBeGivenBack(context.state(), inquiry.device, List.of());
        for (Entry event : inquiry.foundEvents) {
            if (inquiry.isInTheBagsIncarnation) {
                check.addFound(event.id());
            }
            find(
                    willAct && inquiry.isInTheBagsIncarnation ? Finding.Kind.WAITING : Finding.Kind.DIFFERS,
                    inquiry.device,
                    event);
        }
        return check.build();
    }
}
