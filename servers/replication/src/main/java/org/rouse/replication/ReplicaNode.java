package org.rouse.replication;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.proto.Members;
import org.rouse.replication.store.FatalErrorHandler;
import org.rouse.replication.store.NodeLog;

/** The members that one node hosts, and the log that they share. Safe to call from any thread. */
public final class ReplicaNode {
    private static final int MAX_MEMBERS = 9;
    private static final int MANY_GROUPS = 32;

    private final Transport transport;
    private final SplittableRandom random;
    private final LogSizes logSizes;
    private final MemberServices memberServices;
    private final FatalErrorHandler halt;
    private final NodeLog log;
    private final FailureDetector failureDetector;
    private final ReplayTurns replayTurns = new ReplayTurns();
    private final Set<String> running = new HashSet<>();

    /**
     * Reads the disk.
     *
     * @param random should differ at each start
     * @param fatal told once, on any thread and perhaps before this returns, why all of the members have stopped
     */
    public ReplicaNode(
            Transport transport,
            Disk disk,
            MemberServices memberServices,
            RandomGenerator random,
            Consumer<String> fatal,
            LogSizes logSizes) {
        this.memberServices = memberServices;
        this.transport = transport;
        this.random = new SplittableRandom(random.nextLong());
        this.logSizes = logSizes;
        halt = new FatalErrorHandler(fatal);
        log = new NodeLog(disk, halt, logSizes.segmentBytes());
        failureDetector = new FailureDetector(
                memberServices.standIn(),
                transport,
                this.random.nextLong() ^ memberServices.standIn().wallUs(),
                halt::isHalted);
    }

    public List<String> groupsOnDisk() {
        return log.groups();
    }

    /** For a group that has yet to be started. It blocks, and is empty if the disk has nothing of the group. */
    public StoredCopy onDisk(String group) {
        return StoredCopy.of(log.read(group));
    }

    /**
     * Starts this node's member from what is on disk. The founders matter only while the disk holds nothing of the
     * group: it is founded if they hold nothing either, and the first of them usually leads. A node that has once
     * removed the group only joins. The machine is first called in a later task of the loop.
     */
    public Member start(String group, List<String> founders, Loop loop, Replica.Machine machine) {
        return start(group, founders, loop, machine, HostKnowledge.NONE);
    }

    /** The same, for a host that can say when founding the group, or leading it alone, would be wrong. */
    public Member start(
            String group, List<String> founders, Loop loop, Replica.Machine machine, HostKnowledge hostKnowledge) {
        checkMembers(group, founders);
        return log.hasLeft(group)
                ? join(group, founders, loop, machine, hostKnowledge)
                : open(group, founders, loop, machine, hostKnowledge);
    }

    /** Like {@link #start}, but never founds the group: with nothing on disk, it waits for a leader to add it. The members may be any number. */
    public Member join(String group, List<String> members, Loop loop, Replica.Machine machine) {
        return join(group, members, loop, machine, HostKnowledge.NONE);
    }

    public Member join(
            String group, List<String> members, Loop loop, Replica.Machine machine, HostKnowledge hostKnowledge) {
        List<String> others =
                members.stream().filter(node -> !node.equals(transport.self())).toList();
        return open(group, others.isEmpty() ? List.of("an unknown node") : others, loop, machine, hostKnowledge);
    }

    private synchronized Member open(
            String group, List<String> voters, Loop loop, Replica.Machine machine, HostKnowledge hostKnowledge) {
        if (!running.add(group)) {
            throw new IllegalStateException(group + " already runs on " + transport.self() + ". Stop it first.");
        }
        Members initial = Members.newBuilder().addAllVoters(voters).build();
        MemberContext memberContext = new MemberContext(
                group,
                initial,
                loop,
                transport,
                random.split(),
                running.size() > MANY_GROUPS ? logSizes.forOneOfMany() : logSizes,
                memberServices,
                failureDetector,
                hostKnowledge);
        return new GroupMember(memberContext, machine, replayTurns, log, halt, () -> stopped(group));
    }

    private synchronized void stopped(String group) {
        running.remove(group);
    }

    static void checkMembers(String group, List<String> members) {
        if (members.isEmpty()
                || members.size() > MAX_MEMBERS
                || members.stream().distinct().count() < members.size()) {
            throw new IllegalArgumentException(
                    group + " needs 1 to " + MAX_MEMBERS + " members, each named once, but was given " + members + ".");
        }
    }
}
