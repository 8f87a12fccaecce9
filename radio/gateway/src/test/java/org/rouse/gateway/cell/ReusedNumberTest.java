package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Prepare;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;

/** A leader may fall before its log has a number that it has named to a gateway. The next gives it to another part. */
class ReusedNumberTest {
    /** The device may have locked another value under that number, through another gateway. */
    @Test
    void aCommitCarriesItsValueIfTheOnlyPrepareWasTentative() {
        Part part = new Part(1, 9, Part.Stage.ASKING, 0);
        List<Op> put = List.of(new Op.Put(0, Value.of(7)));
        part.prepare(Prepare.newBuilder().setNumber(9).setTentative(true).build(), put, 8);
        part.heardLocked(new Uplink.Vote(9, Uplink.Answer.OK, 0, 1), false);
        part.setValue(Value.of(7));
        part.enter(Part.Stage.COMMITTING, 1);

        assertThat(part.outcome(Downlink.Ack.LAZY, null))
                .isEqualTo(new Downlink.Commit(1, 9, Downlink.Ack.LAZY, Value.of(7)));
    }

    @Test
    void aSmallPartIsNotSentAsThePiecesOfALargeOneThatHadItsNumber() {
        Part part = new Part(1, 9, Part.Stage.ASKING, 0);
        List<Op> large = Collections.nCopies(100, new Op.Put(0, Value.of(7)));
        List<Op> small = List.of(new Op.Get(0, Value.of(0)));
        part.prepare(Prepare.newBuilder().setNumber(9).setTentative(true).build(), large, 8);
        assertThat(part.isLarge()).isTrue();

        part.prepare(Prepare.newBuilder().setNumber(9).build(), small, 9);
        List<Downlink> sent = new ArrayList<>();
        part.packPrepare(9, Hints.PLAIN, sent::add);

        assertThat(sent).containsExactly(new Downlink.Prepare(1, 9, 9, 0, small, Hints.PLAIN));
    }
}
