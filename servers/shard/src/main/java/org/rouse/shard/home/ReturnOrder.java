package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Op;
import org.rouse.rules.Fitness;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.CatchUp;
import org.rouse.shard.proto.EarlierOutput;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.OrderAnswer;
import org.rouse.shard.proto.OrderQuestion;
import org.rouse.shard.proto.OrderWait;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Ops;

/**
 * Keeps the order of {@code then} among commands that were left out. An output that has to move waits until those of its commit's earlier
 * stages stand at their committed values, or their devices have been asked again and found absent.
 *
 * <p>Each return of a device is one <em>inquiry</em>, and only what is found out after its beginning counts. Another building is asked at
 * every look until it has nothing left to wait for. No log has any of this, so a new leader asks again.
 */
public final class ReturnOrder {
    private static final long UNASKED_FOR_US = 5_000_000;

    private final LeaderContext context;
    private final Home home;
    private final AwaitedOutputs awaited;
    private final StagesAbroad stagesAbroad;
    private final Map<String, Inquiry> inquiries = new HashMap<>();
    /** The inquiries of other buildings, by building and id. */
    private final Map<List<?>, Asked> asked = new HashMap<>();

    private final Set<List<String>> allowed = new HashSet<>();
    private final Set<List<String>> inVain = new HashSet<>();
    private final Map<List<String>, OrderWait> givenWay = new HashMap<>();
    private OrderWaits waits = new OrderWaits();

    /** {@code answers} has each other building's latest. Equipment that shows a fault has a new inquiry when that ends. */
    private record Inquiry(long id, long sinceUs, @Nullable Fitness absence, Map<String, Answered> answers) {}

    private record Answered(Set<EarlierOutput> asked, OrderAnswer answer) {}

    private record Asked(long sinceUs, long lastUs) {}

    ReturnOrder(Home home, Predicate<String> hasRefused) {
        context = home.context;
        this.home = home;
        awaited = new AwaitedOutputs(home, hasRefused);
        stagesAbroad = new StagesAbroad(home);
    }

    /** Takes the catch-ups of the devices that are back, by device and point. */
    void review(Map<String, Map<String, CatchUp>> back) {
        stagesAbroad.askIfDue();
        inquiries.keySet().retainAll(back.keySet());
        awaited.forget();
        waits = new OrderWaits();
        Map<List<String>, List<OrderWait>> own = new LinkedHashMap<>();
        Set<OrderWait> hopeless = new HashSet<>();
        back.forEach((device, outputs) -> {
            Map<String, Set<EarlierOutput>> abroad = new LinkedHashMap<>();
            outputs.forEach((point, catchUp) -> own.put(
                    List.of(device, point),
                    catchUp.isThere() ? List.of() : waitsOf(device, point, catchUp, abroad, hopeless)));
            abroad.forEach((building, earlier) -> ask(inquiry(device), building, earlier));
        });
        allowed.clear();
        inVain.clear();
        givenWay.clear();
        own.forEach((output, all) -> {
            List<OrderWait> kept =
                    all.stream().filter(wait -> !waits.givesWay(wait)).toList();
            if (kept.isEmpty()) {
                allowed.add(output);
                all.stream().findFirst().ifPresent(wait -> givenWay.put(output, wait));
            } else if (kept.stream().anyMatch(hopeless::contains)) {
                inVain.add(output);
            }
        });
    }

    boolean allows(String device, String point, CatchUp catchUp) {
        return allowed.contains(List.of(device, point))
                || catchUp.movers().stream().allMatch(part -> earlierThan(part).isEmpty());
    }

    /** Whether the output waits for one whose own catch-up is stopped. */
    boolean waitsInVain(String device, String point) {
        return inVain.contains(List.of(device, point));
    }

    /** Raises an alarm if the ops have moved an output out of their commit's order. */
    void delivered(StagedPart part, List<Op> ops) {
        for (Op op : ops) {
            OrderWait wait = givenWay.get(List.of(part.getBag(), Ops.point(op)));
            if (wait != null
                    && context.outputs()
                            .get(part.getBag(), Ops.point(op))
                            .catchUp()
                            .isThere()) {
                givenWay.remove(List.of(part.getBag(), Ops.point(op)));
                context.log()
                        .record(Fact.newBuilder()
                                .setRaised(Alarm.newBuilder()
                                        .setKind("out-of-order")
                                        .setSubject(part.getBag())
                                        .setText(
                                                "its left-out part of " + Protos.text(wait.getTxn())
                                                        + " was delivered before that of "
                                                        + wait.getAwaited().getDevice()
                                                        + ", an earlier stage, since the two waited for each other; look at both")
                                        .setSinceUs(context.loop().wallUs())));
            }
        }
    }

    public void asked(String building, OrderQuestion question) {
        long nowUs = context.steadyUs();
        asked.values().removeIf(each -> nowUs - each.lastUs > UNASKED_FOR_US);
        long sinceUs = asked.merge(
                        List.of(building, question.getInquiry()),
                        new Asked(nowUs, nowUs),
                        (first, now) -> new Asked(first.sinceUs, nowUs))
                .sinceUs;
        awaited.forget();
        OrderAnswer.Builder answer = OrderAnswer.newBuilder().setQuestion(question);
        for (EarlierOutput earlier : question.getOutputsList()) {
            AwaitedOutputs.Found found =
                    awaited.find(awaited.underItsPresentName(earlier), "", question.getIsRoutine() ? null : sinceUs);
            if (found != null) {
                answer.addAwaited(OrderAnswer.Awaited.newBuilder()
                        .setAsked(earlier)
                        .setOutput(found.output())
                        .setIsStopped(found.isStopped()));
            }
        }
        answer.addAllWaits(waits.behind(answer.getAwaitedList().stream()
                .map(OrderAnswer.Awaited::getOutput)
                .toList()));
        context.log()
                .afterBarrier(
                        () -> home.peers.send(building, PeerMessage.newBuilder().setOrderAnswer(answer)));
    }

    public void answered(String building, OrderAnswer answer) {
        stagesAbroad.answered(building, answer);
        for (Inquiry inquiry : inquiries.values()) {
            if (inquiry.id == answer.getQuestion().getInquiry()) {
                inquiry.answers.put(
                        building, new Answered(Set.copyOf(answer.getQuestion().getOutputsList()), answer));
            }
        }
    }

    private List<OrderWait> waitsOf(
            String device,
            String point,
            CatchUp catchUp,
            Map<String, Set<EarlierOutput>> abroad,
            Set<OrderWait> hopeless) {
        List<OrderWait> found = new ArrayList<>(0);
        for (StagedPart part : catchUp.movers()) {
            for (EarlierOutput earlier : earlierThan(part)) {
                String building = Names.building(earlier.getDevice());
                boolean isAbroad = !building.equals(context.building()) && home.peers.exists(building);
                if (isAbroad) {
                    abroad.computeIfAbsent(building, any -> new LinkedHashSet<>())
                            .add(earlier);
                } else if (earlier.getDevice().equals(device)
                        && earlier.getPoint().equals(point)) {
                    continue;
                }
                AwaitedOutputs.Found other = isAbroad
                        ? asTold(inquiry(device).answers.get(building), earlier)
                        : awaited.find(earlier, device, inquiry(device).sinceUs);
                if (other != null) {
                    OrderWait wait = OrderWait.newBuilder()
                            .setDevice(device)
                            .setPoint(point)
                            .setAwaited(other.output())
                            .setTxn(part.getStage().getTxn())
                            .setUrgency(part.getUrgency())
                            .setSinceUs(context.dateUs(part.getSinceSteadyUs()))
                            .build();
                    found.add(wait);
                    waits.add(wait);
                    if (other.isStopped()) {
                        hopeless.add(wait);
                    }
                }
            }
        }
        return found;
    }

    private static AwaitedOutputs.@Nullable Found asTold(@Nullable Answered answered, EarlierOutput earlier) {
        if (answered == null || !answered.asked.contains(earlier)) {
            return new AwaitedOutputs.Found(earlier, false);
        }
        return answered.answer.getAwaitedList().stream()
                .filter(each -> each.getAsked().equals(earlier))
                .map(each -> new AwaitedOutputs.Found(each.getOutput(), each.getIsStopped()))
                .findFirst()
                .orElse(null);
    }

    /** This building knows its own waits better than any answer does. */
    private void ask(Inquiry inquiry, String building, Set<EarlierOutput> outputs) {
        Answered last = inquiry.answers.get(building);
        if (last != null) {
            last.answer.getWaitsList().stream()
                    .filter(wait -> !Names.building(wait.getDevice()).equals(context.building()))
                    .forEach(waits::add);
        }
        if (last == null || last.answer.getAwaitedCount() > 0 || !last.asked.containsAll(outputs)) {
            home.peers.send(
                    building,
                    PeerMessage.newBuilder()
                            .setOrderQuestion(OrderQuestion.newBuilder()
                                    .setInquiry(inquiry.id)
                                    .addAllOutputs(outputs)));
        }
    }

    private Inquiry inquiry(String device) {
        Fitness absence = LeftOut.absence(context.state(), device);
        return inquiries.compute(
                device,
                (same, known) -> known != null && (known.absence == absence || absence != null)
                        ? known
                        : new Inquiry(context.uniqueId(), context.steadyUs(), absence, new HashMap<>()));
    }

    private List<EarlierOutput> earlierThan(StagedPart part) {
        return context.state().earlierStages().before(part.getStage());
    }
}
