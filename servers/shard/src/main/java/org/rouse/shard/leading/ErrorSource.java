package org.rouse.shard.leading;

import java.util.function.Consumer;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Decided;

/** What a leader was working on when it met an internal error. */
public sealed interface ErrorSource {
    static Input rule(String name, long textHash) {
        return new Input("rule/" + textHash, name, "the rule (text %016x)".formatted(textHash));
    }

    static Input site(long version) {
        return new Input("site/" + version, "site", "version " + version + " of the site");
    }

    static Input stagesOf(TxnId txn) {
        return new Input("stages/" + Protos.text(txn), Protos.text(txn), "the then of " + Protos.text(txn));
    }

    static Input derived(String bag) {
        return new Input("derived/" + bag, bag, "the working out of " + bag);
    }

    static Input holdsOn(String device) {
        return new Input("holds/" + device, device, "the end of a hold on " + device);
    }

    /** Something that would come again to the next leader. {@code key} tells it from all others, and {@code what} is for people. */
    record Input(String key, String subject, String what) implements ErrorSource {}

    /** Work that no request or rule has asked for. It is {@code vital} if answers could be wrong without it, and not only late. */
    record Duty(String what, boolean vital) implements ErrorSource {}

    /** A client's transaction, which is owed an outcome. */
    record Client(Decided cause) implements ErrorSource {
        /** The same under any key. */
        public Input lines() {
            return new Input(
                    "lines/" + cause.getLinesHash(),
                    cause.getDecision().getKey(),
                    "a client's transaction (lines %016x)".formatted(cause.getLinesHash()));
        }
    }

    /** Any other request, which is owed a reply. */
    record Request(String kind, Consumer<ShardReply> reply) implements ErrorSource {}

    /** This shard's share of a transaction. Its home knows whose that is. */
    record Branch(TxnId txn, int round) implements ErrorSource {}
}
