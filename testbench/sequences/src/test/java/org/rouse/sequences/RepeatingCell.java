package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.device.memory.Lock;
import org.rouse.messages.Release;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;

/** A gateway without a radio. Unlike a {@link BenchCell}, it tells each new session what the log lacks, and it can hold things back. */
final class RepeatingCell {
    private static final long BEAT_US = 200_000;

    /** Kept samples come one at a time, so that each has an entry of its own. */
    private static final long BETWEEN_KEPT_SAMPLES_US = 100_000;

    private final String name;
    private final Loop loop;
    private final Consumer<byte[]> shard;
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final List<GatewayItem> outbox = new ArrayList<>();
    private Roster roster = Roster.getDefaultInstance();
    private long batch;
    private long unknownSession;
    private long leaderAheadUs;

    RepeatingCell(String name, Loop loop, Consumer<byte[]> shard) {
        this.name = name;
        this.loop = loop;
        this.shard = shard;
        loop.execute(this::beat);
    }

    /** A sample, and when it was taken. */
    private record Taken(GatewayItem item, long atUs) {
        GatewayItem at(long nowUs) {
            Sample sample = item.getSample();
            return sample.hasAfterPreviousMs()
                    ? item
                    : item.toBuilder()
                            .setSample(sample.toBuilder().setAgeMs((nowUs - atUs) / 1000))
                            .build();
        }
    }

    /** The way to one device. */
    final class Link {
        final BenchDevice device;

        private final ArrayDeque<Taken> unsent = new ArrayDeque<>();
        private final ArrayDeque<Taken> unlogged = new ArrayDeque<>();
        private final List<GatewayItem> unsentAcknowledgements = new ArrayList<>();
        private final List<ShardItem> undelivered = new ArrayList<>();
        private boolean withholdsCommits;
        private boolean withholdsReports;
        private boolean isCatchingUp;
        private long lastSentTakenUs;

        Link(DeviceSpec spec, BenchChassis chassis) {
            device = new BenchDevice(spec, chassis, loop, this::hear);
        }

        void withholdCommits() {
            withholdsCommits = true;
        }

        void deliverCommits() {
            withholdsCommits = false;
            undelivered.forEach(device::take);
            undelivered.clear();
        }

        void withholdReports() {
            withholdsReports = true;
            isCatchingUp = true;
        }

        void deliverReports() {
            withholdsReports = false;
            if (unsent.isEmpty()) {
                isCatchingUp = false;
                unsentAcknowledgements.forEach(RepeatingCell.this::queue);
                unsentAcknowledgements.clear();
            } else {
                send(unsent.remove());
                loop.after(BETWEEN_KEPT_SAMPLES_US, this::deliverReports);
            }
        }

        private void take(ShardItem item) {
            if (item.hasLogged()) {
                forgetUpTo(item.getLogged());
            }
            if (item.hasCommit() && withholdsCommits) {
                undelivered.add(item);
            } else {
                device.take(item);
            }
        }

        private void hear(GatewayItem item) {
            if (item.hasSample()) {
                Taken taken = new Taken(item, loop.nowUs() - item.getSample().getAgeMs() * 1000);
                if (item.getSample().getKind() == Sample.Kind.BOOT) {
                    loseAges();
                }
                if (isCatchingUp) {
                    unsent.add(taken);
                } else {
                    send(taken);
                }
            } else if (item.hasApplied() && isCatchingUp) {
                unsentAcknowledgements.add(item);
            } else if (!withholdsReports) {
                queue(item);
            }
        }

        /** A device's clock stands still without power. So a sample from before a cut says only how long after the last one it ran. */
        private void loseAges() {
            long previousUs = lastSentTakenUs;
            for (int left = unsent.size(); left > 0; left--) {
                Taken taken = unsent.remove();
                GatewayItem.Builder item = taken.item.toBuilder();
                boolean isBoot = item.getSample().getKind() == Sample.Kind.BOOT;
                item.getSampleBuilder().setAfterPreviousMs(isBoot ? 0 : (taken.atUs - previousUs) / 1000);
                unsent.add(new Taken(item.build(), taken.atUs));
                previousUs = taken.atUs;
            }
        }

        private void send(Taken taken) {
            lastSentTakenUs = taken.atUs;
            unlogged.add(taken);
            queue(taken.at(loop.nowUs()));
        }

        private void forgetUpTo(long logged) {
            unlogged.removeIf(taken -> taken.item.getSample().getNumber() <= logged);
        }

        private void reopen(Member member) {
            forgetUpTo(member.getLoggedSample());
            unlogged.forEach(taken -> queue(taken.at(loop.nowUs())));
            for (Lock lock : device.chassis.memory.locks()) {
                queue(GatewayItem.newBuilder()
                        .setDevice(member.getSpec().getAddress())
                        .setIncarnation(member.getIncarnation())
                        .setOrphan(lock.number())
                        .build());
            }
        }
    }

    Link add(DeviceSpec spec, BenchChassis chassis) {
        Link link = new Link(spec, chassis);
        links.put(spec.getAddress(), link);
        return link;
    }

    void receive(ToGateway message) {
        if (message.hasRoster()) {
            roster = message.getRoster();
            batch = 0;
            leaderAheadUs = roster.getStampUs() - loop.nowUs();
            roster.getMembersList()
                    .forEach(member -> link(member.getSpec().getAddress()).reopen(member));
            send();
        } else if (message.hasBatch() && message.getBatch().getSession() != roster.getSession()) {
            unknownSession = message.getBatch().getSession();
        } else {
            message.getBatch().getItemsList().forEach(item -> link(item.getDevice())
                    .take(onOwnClock(item)));
        }
    }

    private Link link(int address) {
        return requireNonNull(links.get(address));
    }

    private ShardItem onOwnClock(ShardItem item) {
        if (!item.getCommit().hasStart()) {
            return item;
        }
        ShardItem.Builder own = item.toBuilder();
        own.getCommitBuilder()
                .getStartBuilder()
                .setAtUs(item.getCommit().getStart().getAtUs() - leaderAheadUs);
        return own.build();
    }

    private void beat() {
        links.values().forEach(link -> link.device.beat());
        send();
        loop.after(BEAT_US, this::beat);
    }

    private void queue(GatewayItem item) {
        if (outbox.isEmpty()) {
            loop.execute(() -> {
                if (!outbox.isEmpty()) {
                    send();
                }
            });
        }
        outbox.add(item);
    }

    private void send() {
        shard.accept(FromGateway.newBuilder()
                .setCell(name)
                .setBoot(1)
                .setBatch(++batch)
                .setSession(roster.getSession())
                .setUnknownSession(unknownSession)
                .setEpoch(roster.getEpoch())
                .setLeaderUs(loop.nowUs() + leaderAheadUs)
                .setNewestVersion(Release.NEWEST_VERSION)
                .addAllItems(outbox)
                .build()
                .toByteArray());
        outbox.clear();
    }
}
