package org.rouse.proxy;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.rouse.gateway.shards.Session;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardItem;
import org.rouse.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the wired equipment out of a gateway's rosters, and runs it. Only the gateway that a device's row names does so.
 * A backup calls that equipment silent: it lacks the locks, and nothing could stop the two from writing at once.
 */
public final class EquipmentHost implements Session.Wired {
    private static final Logger LOG = LoggerFactory.getLogger(EquipmentHost.class);
    private static final long RETRY_US = 5_000_000;

    private final String gateway;
    private final Loop loop;
    private final RandomGenerator random;
    private final List<Adapter> adapters;
    private final EquipmentDisk disk;
    private final Map<Integer, Hosted> hosted = new HashMap<>();
    private final Map<Session, Set<Integer>> unhosted = new HashMap<>();

    private final SamplePacer pacer;
    /** Of each session's last roster, a device whose files could not be opened. */
    private final Map<Session, DeviceSpec> withoutFiles = new HashMap<>();

    private boolean retrying;

    private record Hosted(Session session, Equipment equipment, WiredDevice device) {}

    public EquipmentHost(
            String gateway, Loop loop, RandomGenerator random, List<Adapter> adapters, EquipmentDisk disk) {
        this.gateway = gateway;
        this.loop = loop;
        this.random = random;
        this.adapters = adapters;
        this.disk = disk;
        pacer = new SamplePacer(loop, hosted::size);
    }

    @Override
    public Roster opened(Session session, Roster roster) {
        Map<Boolean, List<Member>> byWired = roster.getMembersList().stream()
                .collect(Collectors.partitioningBy(member -> WiredSpecs.isWired(member.getSpec())));
        List<Member> wired = byWired.getOrDefault(true, List.of());
        Set<Integer> listed =
                wired.stream().map(member -> member.getSpec().getAddress()).collect(Collectors.toSet());
        for (int address : List.copyOf(hosted.keySet())) {
            if (isHostedFor(session, address) && !listed.contains(address)) {
                stop(address);
            }
        }
        withoutFiles.remove(session);
        Set<Integer> refused = new HashSet<>();
        for (Member member : wired) {
            if (!member.getSpec().getCell().equals(gateway) || !host(session, member)) {
                refused.add(member.getSpec().getAddress());
                saySilent(session, member.getSpec().getAddress());
            }
        }
        Map<Integer, List<String>> limited = byDevice(roster.getLimitedList());
        Map<Integer, List<String>> forSafety = byDevice(roster.getForSafetyList());
        listed.stream().filter(address -> isHostedFor(session, address)).forEach(address -> {
            WiredDevice device = requireNonNull(hosted.get(address)).device;
            device.alwaysPoll(limited.getOrDefault(address, List.of()));
            device.neededForSafety(forSafety.getOrDefault(address, List.of()));
        });
        unhosted.compute(session, (same, before) -> refused.isEmpty() ? null : refused);
        return wired.isEmpty()
                ? roster
                : roster.toBuilder()
                        .clearMembers()
                        .addAllMembers(byWired.getOrDefault(false, List.of()))
                        .build();
    }

    @Override
    public void received(Session session, List<ShardItem> items) {
        if (hosted.isEmpty() && unhosted.isEmpty()) {
            return;
        }
        for (ShardItem item : items) {
            if (isHostedFor(session, item.getDevice())) {
                requireNonNull(hosted.get(item.getDevice())).device.take(item);
            } else if ((item.hasPrepare() || item.hasProbe())
                    && unhosted.getOrDefault(session, Set.of()).contains(item.getDevice())) {
                saySilent(session, item.getDevice());
            }
        }
    }

    private static Map<Integer, List<String>> byDevice(List<Roster.Limited> sensors) {
        return sensors.stream()
                .collect(Collectors.groupingBy(
                        Roster.Limited::getDevice, Collectors.mapping(Roster.Limited::getPoint, Collectors.toList())));
    }

    private boolean host(Session session, Member member) {
        DeviceSpec spec = member.getSpec();
        if (!member.getLeased()) {
            // Its votes would count, and no write could follow.
            LOG.error(
                    "{} takes no part, since its building's leader runs a release before 0.3.0. Upgrade the coordinators.",
                    spec.getName());
            return false;
        }
        Equipment equipment = adapterOf(spec).describe(spec);
        Hosted before = hosted.get(spec.getAddress());
        if (before != null && before.session.equals(session) && before.equipment.equals(equipment)) {
            before.device.enrol(member);
            return true;
        }
        stop(spec.getAddress());
        try {
            EquipmentStore store = disk.open(spec, equipment.layout());
            WiredDevice device = new WiredDevice(
                    equipment,
                    loop,
                    random,
                    adapterOf(spec).connect(spec),
                    store,
                    member.getOutputsList(),
                    pacer.new Share(),
                    item -> session.send(item.setDevice(spec.getAddress()).build()));
            hosted.put(spec.getAddress(), new Hosted(session, equipment, device));
            device.boot(member);
            return true;
        } catch (UncheckedIOException failure) {
            LOG.error("{} cannot take part: {}", spec.getName(), String.valueOf(failure.getCause()));
            withoutFiles.put(session, spec);
            retryLater();
            return false;
        }
    }

    private void retryLater() {
        if (!retrying && !withoutFiles.isEmpty()) {
            retrying = true;
            loop.after(RETRY_US, () -> {
                retrying = false;
                withoutFiles.entrySet().removeIf(each -> reopensFor(each.getKey(), each.getValue()));
                retryLater();
            });
        }
    }

    /** A device starts only from a fresh roster. Asking for one disturbs the cell, so the disk is tried first. */
    private boolean reopensFor(Session session, DeviceSpec spec) {
        // An edit may have given it to another building's session, whose files must stay.
        if (!hosted.containsKey(spec.getAddress())
                && !disk.isReady(spec, adapterOf(spec).describe(spec).layout())) {
            return false;
        }
        session.reopen();
        return true;
    }

    private Adapter adapterOf(DeviceSpec spec) {
        return adapters.stream()
                .filter(adapter -> adapter.serves(spec))
                .findFirst()
                .orElseThrow();
    }

    private boolean isHostedFor(Session session, int address) {
        Hosted known = hosted.get(address);
        return known != null && known.session.equals(session);
    }

    private void stop(int address) {
        Hosted known = hosted.remove(address);
        if (known != null) {
            known.device.stop();
        }
    }

    private static void saySilent(Session session, int address) {
        session.send(GatewayItem.newBuilder().setDevice(address).setSilent(true).build());
    }
}
