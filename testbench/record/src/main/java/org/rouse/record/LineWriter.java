package org.rouse.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Writes lines as JSON, one object a line. */
public final class LineWriter implements Closeable {
    static final int FORMAT = 1;
    private static final JsonFactory JSON = new JsonFactory();

    private final JsonGenerator json;
    private final boolean tagged;

    LineWriter(OutputStream out, boolean tagged) throws IOException {
        this.json = JSON.createGenerator(out).setRootValueSeparator(null);
        this.tagged = tagged;
    }

    /** The line as the record's files show it. */
    public static String text(RecordLine line) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (LineWriter writer = new LineWriter(bytes, false)) {
            writer.write(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toString(StandardCharsets.UTF_8).stripTrailing();
    }

    /** A tuple's identity in the record. */
    public static String tupleId(String bag, long id) {
        return bag + "#" + id;
    }

    void write(RecordLine line) throws IOException {
        LineKind kind = LineKind.of(line);
        json.writeStartObject();
        if (tagged) {
            word("line", kind);
        }
        switch (kind) {
            case DEVICE -> device((DeviceLine) line);
            case ATTEMPT -> attempt((Attempt) line);
            case NUMBERED -> numbered((RecordLine.Numbered) line);
            case ANSWER -> answer((ClientAnswer) line);
            case BAG -> bag((RecordLine.Bag) line);
            case ACKNOWLEDGED -> acknowledged((RecordLine.Acknowledged) line);
            case ADDED_RULES -> json.writeStringField("text", ((RecordLine.AddedRules) line).text());
            case HEALTH -> health((RecordLine.Health) line);
            case ORDER -> order((RecordLine.Order) line);
            case OPEN_ALARMS -> openAlarms((RecordLine.OpenAlarms) line);
            case WITHHELD -> withheld((RecordLine.Withheld) line);
            case STALE_VOTE -> staleVote((RecordLine.StaleVote) line);
            case PROPOSED -> proposed((RecordLine.Proposed) line);
            case LAST_HEARD -> lastHeard((RecordLine.LastHeard) line);
            case SILENCE -> silence((RecordLine.Silence) line);
            case ENERGY -> energy((Energy) line);
            case FAULT -> fault((FaultLine) line);
            case SHOWN_APPLIED -> shown((RecordLine.ShownApplied) line);
            case SHOWN_SAMPLE -> shown((RecordLine.ShownSample) line);
            case SKIPPED -> skipped((RecordLine.Skipped) line);
            case WAKE_CALLS -> wakeCalls((RecordLine.WakeCalls) line);
            case COLD_START -> coldStart((RecordLine.ColdStart) line);
            case TIMER_LAG -> timerLag((RecordLine.TimerLag) line);
            case USAGE -> usage((NodeUsage) line);
            case DISAGREEMENT -> disagreement((RecordLine.Disagreement) line);
            case CLOCK -> clock((RecordLine.Clock) line);
            case RUN -> run((RecordLine.Run) line);
        }
        json.writeEndObject();
        json.writeRaw('\n');
    }

    void flush() throws IOException {
        json.flush();
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    private void device(DeviceLine line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("device", line.device());
        word("event", line.event());
        optional("txn", line.txn());
        if (line.event() == DeviceLine.Event.RESTORE) {
            json.writeNumberField("floor", line.number());
            json.writeArrayFieldStart("held");
            for (Entry entry : line.held()) {
                json.writeStartObject();
                entry(line.device(), entry.tuple(), entry.id());
                json.writeEndObject();
            }
            json.writeEndArray();
            return;
        }
        if (line.number() != 0) {
            json.writeNumberField("number", line.number());
        }
        if (line.row() != 0) {
            json.writeNumberField("row", line.row());
        }
        entry(line.device(), line.tuple(), line.id());
    }

    private void attempt(Attempt attempt) throws IOException {
        json.writeStringField("txn", attempt.txn());
        optional("rule", attempt.rule());
        optional("key", attempt.key());
        if (attempt.follows() != null) {
            json.writeStringField("follows", attempt.follows().txn());
            json.writeNumberField("stage", attempt.follows().number());
        }
        time("begun", attempt.begunUs());
        time("decided", attempt.decidedUs());
        if (attempt.votingUs() != 0) {
            time("voting", attempt.votingUs());
        }
        word("outcome", attempt.outcome());
        json.writeStringField("reason", attempt.reason());
        optional("bag", attempt.bag());
        doubt(attempt.doubt());
        json.writeArrayFieldStart("ops");
        for (RecordedOp op : attempt.ops()) {
            json.writeStartObject();
            word("op", op.verb());
            json.writeStringField("bag", op.bag());
            entry(op.bag(), op.tuple(), op.id());
            optional("pattern", op.pattern());
            if (op.ifAble()) {
                json.writeBooleanField("if_able", true);
            }
            if (op.leftOut() != null) {
                json.writeStringField("left_out", op.leftOut());
            }
            if (op.stage() != 0) {
                json.writeNumberField("stage", op.stage());
            }
            if (op.claim() != null) {
                json.writeStringField("priority", op.claim().priority());
                json.writeStringField("owner", op.claim().owner());
                time("lasts", op.claim().lastsUs());
            }
            if (op.preempts()) {
                json.writeBooleanField("preempts", true);
            }
            if (op.number() != 0) {
                json.writeNumberField("number", op.number());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void doubt(Attempt.Doubt doubt) throws IOException {
        if (doubt.mayBeRepeat()) {
            json.writeBooleanField("may_be_repeat", true);
            json.writeStringField("detail", "it may be a repeat");
        }
        if (doubt.mayHaveMissed()) {
            json.writeBooleanField("may_have_missed", true);
            json.writeStringField("detail", "it may have missed a match");
        }
        if (!doubt.unheard().isEmpty()) {
            texts("unheard", doubt.unheard());
        }
    }

    private void numbered(RecordLine.Numbered line) throws IOException {
        json.writeStringField("txn", line.txn());
        json.writeStringField("device", line.device());
        json.writeNumberField("number", line.number());
        if (line.shared()) {
            json.writeBooleanField("shared", true);
        }
    }

    private void answer(ClientAnswer answer) throws IOException {
        json.writeStringField("key", answer.key());
        time("sent", answer.sentUs());
        time("answered", answer.answeredUs());
        word("outcome", answer.outcome());
        optional("reason", answer.reason());
        json.writeStringField("txn", answer.txn());
    }

    private void bag(RecordLine.Bag bag) throws IOException {
        json.writeStringField("bag", bag.bag());
        json.writeArrayFieldStart("tuples");
        for (Tuple tuple : bag.tuples()) {
            tuple(tuple);
        }
        json.writeEndArray();
    }

    private void energy(Energy energy) throws IOException {
        time("t", energy.atUs());
        json.writeStringField("device", energy.device());
        json.writeNumberField("extra_awake_ms", energy.extraAwakeMs());
        json.writeNumberField("extra_uc", energy.extraUc());
        json.writeNumberField("allowance_uc_a_day", energy.allowanceUcADay());
        json.writeNumberField("wake_calls", energy.wakeCalls());
        json.writeNumberField("frames_sent", energy.framesSent());
        json.writeNumberField("nv_writes", energy.nvWrites());
        json.writeNumberField("unavoidable_uc", energy.unavoidableUc());
        json.writeNumberField("nv_bytes", energy.nvBytes());
        json.writeNumberField("nv_erases", energy.nvErases());
        json.writeNumberField("earlier_uc", energy.earlierUc());
    }

    private void fault(FaultLine fault) throws IOException {
        time("t", fault.atUs());
        json.writeStringField("do", fault.action());
        word("target", fault.target());
        json.writeStringField("name", fault.name());
        json.writeBooleanField("healed", fault.healed());
    }

    private void staleVote(RecordLine.StaleVote line) throws IOException {
        json.writeStringField("txn", line.txn());
        time("age", line.ageUs());
        time("waited", line.waitedUs());
    }

    private void health(RecordLine.Health line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("device", line.device());
        json.writeStringField("state", line.state());
        json.writeBooleanField("leave_out", line.leaveOut());
    }

    private void order(RecordLine.Order line) throws IOException {
        time("sent", line.sentUs());
        time("t", line.atUs());
        json.writeBooleanField("accepted", line.accepted());
        json.writeStringField("device", line.device());
        time("for", line.forUs());
        json.writeBooleanField("leave_out", line.leaveOut());
    }

    private void openAlarms(RecordLine.OpenAlarms line) throws IOException {
        time("asked", line.askedUs());
        time("t", line.atUs());
        json.writeStringField("building", line.building());
        texts("alarms", line.alarms());
    }

    private void texts(String field, Iterable<String> texts) throws IOException {
        json.writeArrayFieldStart(field);
        for (String text : texts) {
            json.writeString(text);
        }
        json.writeEndArray();
    }

    private void withheld(RecordLine.Withheld line) throws IOException {
        json.writeStringField("txn", line.txn());
        json.writeStringField("device", line.device());
    }

    private void proposed(RecordLine.Proposed line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("txn", line.txn());
    }

    private void lastHeard(RecordLine.LastHeard line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("txn", line.txn());
        json.writeStringField("device", line.device());
    }

    private void silence(RecordLine.Silence line) throws IOException {
        time("from", line.fromUs());
        time("to", line.untilUs());
        json.writeStringField("device", line.device());
    }

    private void acknowledged(RecordLine.Acknowledged line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("building", line.building());
        json.writeNumberField("alarm", line.alarm());
        json.writeStringField("kind", line.kind());
        json.writeStringField("subject", line.subject());
        json.writeStringField("text", line.text());
        json.writeNumberField("count", line.count());
    }

    private void shown(RecordLine.ShownApplied line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("txn", line.txn());
        json.writeStringField("device", line.device());
    }

    private void shown(RecordLine.ShownSample line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("device", line.device());
        json.writeStringField("id", tupleId(line.device(), line.id()));
    }

    private void skipped(RecordLine.Skipped line) throws IOException {
        json.writeStringField("device", line.device());
        json.writeStringField("id", tupleId(line.device(), line.id()));
        json.writeNumberField("count", line.count());
        json.writeFieldName("extremes");
        tuple(line.extremes());
    }

    private void wakeCalls(RecordLine.WakeCalls line) throws IOException {
        time("t", line.atUs());
        json.writeStringField("cell", line.cell());
        json.writeNumberField("count", line.count());
    }

    private void coldStart(RecordLine.ColdStart line) throws IOException {
        json.writeStringField("device", line.device());
        json.writeNumberField("days", line.days());
    }

    private void timerLag(RecordLine.TimerLag line) throws IOException {
        time("late", line.lateUs());
        json.writeNumberField("count", line.count());
    }

    private void usage(NodeUsage line) throws IOException {
        time("from", line.fromUs());
        time("to", line.toUs());
        word("role", line.role());
        word("counter", line.counter());
        json.writeNumberField("amount", line.amount());
    }

    private void disagreement(RecordLine.Disagreement line) throws IOException {
        optional("txn", line.txn());
        json.writeStringField("one", line.one());
        json.writeStringField("other", line.other());
    }

    private void clock(RecordLine.Clock clock) throws IOException {
        time("offset", clock.offsetUs());
        time("uncertainty", clock.uncertaintyUs());
    }

    private void run(RecordLine.Run run) throws IOException {
        json.writeNumberField("format", FORMAT);
        json.writeStringField("mode", run.mode());
        json.writeStringField("protocol", run.protocol());
        json.writeNumberField("seed", run.seed());
        time("zero", run.zeroUs());
        time("end", run.endUs());
    }

    private void entry(String bag, @Nullable Tuple tuple, long id) throws IOException {
        if (tuple == null) {
            return;
        }
        json.writeFieldName("tuple");
        tuple(tuple);
        if (id != DeviceLine.NO_ID) {
            json.writeStringField("id", tupleId(bag, id));
        }
    }

    private void tuple(Tuple tuple) throws IOException {
        json.writeStartArray();
        for (Value value : tuple.fields()) {
            if (value instanceof Value.Text text) {
                json.writeString(text.text());
            } else if (value instanceof Value.Bool bool) {
                json.writeBoolean(bool.truth());
            } else {
                json.writeNumber(value.toString());
            }
        }
        json.writeEndArray();
    }

    private void time(String field, long us) throws IOException {
        json.writeFieldName(field);
        json.writeNumber(BigDecimal.valueOf(us, 3).toPlainString());
    }

    private void word(String field, Enum<?> word) throws IOException {
        json.writeStringField(field, word.name().toLowerCase(Locale.ROOT));
    }

    private void optional(String field, @Nullable String text) throws IOException {
        if (text != null) {
            json.writeStringField(field, text);
        }
    }
}
