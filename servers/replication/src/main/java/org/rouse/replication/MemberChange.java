package org.rouse.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.rouse.replication.proto.Members;

/** Plans the way from one set of voters to another. A step changes at most one voter, so all quorums overlap. */
final class MemberChange {
    private MemberChange() {}

    /**
     * The next members, which are the current ones if nothing can be done yet. The leader is never removed: it must
     * hand over first.
     */
    static Members next(Members current, List<String> wanted, String leader, List<String> ready) {
        List<String> voters = new ArrayList<>(current.getVotersList());
        List<String> learners = new ArrayList<>(wanted);
        learners.removeAll(voters);
        Optional<String> caughtUp = learners.stream().filter(ready::contains).findFirst();
        if (caughtUp.isPresent()) {
            learners.remove(caughtUp.get());
            voters.add(caughtUp.get());
        } else if (learners.isEmpty()) {
            // A member that works is not given up in favour of one that does not.
            voters.stream()
                    .filter(voter -> !wanted.contains(voter) && !voter.equals(leader))
                    .filter(voter -> !ready.contains(voter) || ready.containsAll(wanted))
                    .min(Comparator.comparing(ready::contains))
                    .ifPresent(voters::remove);
        }
        if (voters.stream().filter(ready::contains).count() < Quorum.majority(voters.size())) {
            return current;
        }
        return Members.newBuilder()
                .addAllVoters(voters)
                .addAllLearners(learners)
                .build();
    }
}
