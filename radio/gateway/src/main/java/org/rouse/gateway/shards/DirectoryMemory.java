package org.rouse.gateway.shards;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.KeptDirectory;
import org.rouse.messages.proto.KeptWork;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest directory that this gateway has had in any boot. By it the gateway shuns revoked coordinators from its start, and tells a
 * site's only coordinator whether a building is still its own, and how far its log had come. That one may start on an earlier disk with its line down, and hear nobody else.
 */
public final class DirectoryMemory {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryMemory.class);
    /** A site's only coordinator listens for three seconds before it leads. */
    private static final long REMIND_EVERY_US = 500_000;

    /** By then nobody takes a deposed leader, or an old heartbeat, for the catalog's word on a time before this boot. */
    private static final long OLD_WORD_LASTS_US = 5_000_000;

    /** Marks come with every commit, and the disk may be a memory card. */
    private static final long WRITE_WORK_EVERY_US = 5_000_000;

    private static final int MOST_LONE_HOSTS = 8;

    private final Loop loop;
    private final Transport transport;
    private final Consumer<byte[]> disk;
    private final long startedUs;
    private @Nullable GatewayDirectory passedOver;
    private KeptDirectory kept = KeptDirectory.getDefaultInstance();
    private Loop.Timer reminder = () -> {};
    private final Map<String, WorkMark> work = new TreeMap<>();
    private Consumer<byte[]> workDisk = unkept -> {};
    private long mayWriteWorkUs;
    private boolean isWriteDue;

    /** @param stored what {@code disk} was last given, or no bytes */
    public DirectoryMemory(Loop loop, Transport transport, byte[] stored, Consumer<byte[]> disk) {
        this.loop = loop;
        this.transport = transport;
        this.disk = disk;
        startedUs = loop.nowUs();
        mayWriteWorkUs = startedUs;
        try {
            kept = KeptDirectory.parseFrom(stored);
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("The file with this gateway's last directory is damaged, and is begun afresh");
        }
    }

    /** Marks change all the time, so they have a file of their own, whose damage cannot cost the directory. */
    public void keepWork(byte[] stored, Consumer<byte[]> file) {
        workDisk = file;
        try {
            KeptWork.parseFrom(stored).getMarksList().stream()
                    .filter(mark -> mark.getCluster() == kept.getNewest().getCluster())
                    .forEach(mark -> work.put(mark.getBuilding(), mark));
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("The file with what this gateway has seen of its buildings' logs is damaged, and is begun afresh");
        }
    }

    /** Before the gateway sends anything. */
    public void actOnIt() {
        GatewayDirectory newest = kept.getNewest();
        transport.admitFrom(newest.getLeastGenerationsMap(), newest.getIssuedAfterSMap());
        remind();
    }

    public void note(GatewayDirectory directory) {
        GatewayDirectory newest = kept.getNewest();
        boolean isOfAnotherCluster = directory.getCluster() != newest.getCluster() || directory.getCluster() == 0;
        if (!isOfAnotherCluster && directory.getVersion() <= newest.getVersion()) {
            passedOver = directory;
        } else {
            keep(directory, isOfAnotherCluster ? List.of() : kept.getLoneHostsList());
        }
    }

    /** Takes a lone host's word of how far its buildings have come. */
    public void witness(String host, List<WorkMark> marks) {
        for (WorkMark mark : marks) {
            if (kept.getLoneHostsList().contains(host)
                    && mark.getCluster() == kept.getNewest().getCluster()
                    && WorkMarks.replaces(mark, work.get(mark.getBuilding()))) {
                work.put(mark.getBuilding(), mark);
                writeWorkSoon();
            }
        }
    }

    private void writeWorkSoon() {
        if (!isWriteDue) {
            isWriteDue = true;
            loop.after(Math.max(0, mayWriteWorkUs - loop.nowUs()), () -> {
                isWriteDue = false;
                mayWriteWorkUs = loop.nowUs() + WRITE_WORK_EVERY_US;
                workDisk.accept(
                        KeptWork.newBuilder().addAllMarks(work.values()).build().toByteArray());
            });
        }
    }

    /** Takes the word of a coordinator that has found a witness since it sent the directory that is kept. */
    public void confirm(GatewayDirectory directory) {
        GatewayDirectory newest = kept.getNewest();
        if (newest.getUnvouched()
                && !directory.getUnvouched()
                && directory.getCluster() == newest.getCluster()
                && directory.getVersion() == newest.getVersion()) {
            keep(directory, kept.getLoneHostsList());
        }
    }

    /** If the catalog itself has an older directory, it has gone back to old disks, and the newer one is of a lost past. */
    public void heedTheCatalog(long itsVersion) {
        if (passedOver != null
                && passedOver.getVersion() == itsVersion
                && loop.nowUs() - startedUs >= OLD_WORD_LASTS_US) {
            keep(passedOver, kept.getLoneHostsList());
        }
    }

    private void keep(GatewayDirectory directory, List<String> formerHosts) {
        passedOver = null;
        List<String> hosts = new ArrayList<>(formerHosts);
        for (ShardMembers shard : directory.getShardsList()) {
            if (shard.getAloneAtASite()) {
                hosts.removeAll(shard.getMembersList());
                hosts.addAll(shard.getMembersList());
            }
        }
        kept = KeptDirectory.newBuilder()
                .setNewest(directory.toBuilder().clearCells().clearCoordinators())
                .addAllLoneHosts(hosts.subList(Math.max(0, hosts.size() - MOST_LONE_HOSTS), hosts.size()))
                .build();
        work.values().removeIf(mark -> mark.getCluster() != directory.getCluster());
        disk.accept(kept.toByteArray());
        actOnIt();
    }

    private void remind() {
        reminder.cancel();
        GatewayDirectory newest = kept.getNewest();
        if (kept.getLoneHostsCount() > 0) {
            byte[] word = AskDirectory.newBuilder()
                    .setVersion(newest.getVersion())
                    .setNewest(newest.toBuilder().clearLeastGenerations().clearIssuedAfterS())
                    .addAllSeenWork(work.values())
                    .setKeepsWork(true)
                    .build()
                    .toByteArray();
            kept.getLoneHostsList().forEach(host -> transport.send(host, Directory.MAILBOX, word));
            reminder = loop.after(REMIND_EVERY_US, this::remind);
        }
    }
}
