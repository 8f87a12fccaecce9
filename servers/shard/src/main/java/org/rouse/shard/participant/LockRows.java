package org.rouse.shard.participant;

import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.LockRow;

/** An undecided branch's claims, as the console shows them. */
final class LockRows {
    private LockRows() {}

    static Stream<LockRow> of(Branch branch) {
        return branch.claims.values().stream().map(claim -> LockRow.newBuilder()
                .setBag(claim.bag)
                .setTxn(Protos.text(branch.txn))
                .setState(claim.hasVoted() ? "locked" : claim.wasAsked() ? "asked" : "bound")
                .setSinceUs(claim.boundWallUs)
                .build());
    }
}
