package org.rouse.shard.participant;

import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.LockRow;

/** An undecided branch's holds, as the console shows them. */
final class Locks {
    private Locks() {}

    static Stream<LockRow> of(Branch branch) {
        return branch.holds.values().stream().map(hold -> LockRow.newBuilder()
                .setBag(hold.bag)
                .setTxn(Protos.text(branch.txn))
                .setState(hold.hasVoted() ? "locked" : hold.wasAsked() ? "asked" : "bound")
                .setSinceUs(hold.boundWallUs)
                .build());
    }
}
