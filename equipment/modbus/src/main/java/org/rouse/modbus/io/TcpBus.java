package org.rouse.modbus.io;

import com.digitalpetri.modbus.ExceptionCode;
import com.digitalpetri.modbus.client.ModbusTcpClient;
import com.digitalpetri.modbus.exceptions.ModbusResponseException;
import com.digitalpetri.modbus.pdu.ReadCoilsRequest;
import com.digitalpetri.modbus.pdu.ReadDiscreteInputsRequest;
import com.digitalpetri.modbus.pdu.ReadHoldingRegistersRequest;
import com.digitalpetri.modbus.pdu.ReadInputRegistersRequest;
import com.digitalpetri.modbus.pdu.WriteMultipleRegistersRequest;
import com.digitalpetri.modbus.pdu.WriteSingleCoilRequest;
import com.digitalpetri.modbus.pdu.WriteSingleRegisterRequest;
import com.digitalpetri.modbus.tcp.client.NettyTcpClientTransport;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec.Table;
import org.rouse.modbus.Bus;
import org.rouse.platform.Loop;

/**
 * One Modbus TCP connection. It is dropped at the first request that goes unanswered, so that a late answer meets no later
 * request, and the next request makes another. It is dropped with a reset: after an orderly close the kernel would go on sending an
 * abandoned write, which could land after a later one.
 */
final class TcpBus implements Bus {
    /** With the time between two surveys, this keeps a locked reading within the 2 s that a vote may be old. */
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final int COIL_ON = 0xFF00;
    private static final int BUSY = 0x06;
    /** How a bridge to a serial line says that the equipment behind it is silent. */
    private static final Set<Integer> NOT_REACHED = Set.of(0x0A, 0x0B);

    private final ModbusSpec equipment;
    private final Loop loop;
    private @Nullable ModbusTcpClient client;
    private CompletionStage<?> dropped = CompletableFuture.completedFuture(true);

    TcpBus(ModbusSpec equipment, Loop loop) {
        this.equipment = equipment;
        this.loop = loop;
    }

    @Override
    public void read(Table table, int address, int count, Consumer<Reply> then) {
        int unit = equipment.getUnit();
        ask(then, modbus -> switch (table) {
            case COIL ->
                modbus.readCoilsAsync(unit, new ReadCoilsRequest(address, count))
                        .thenApply(response -> bits(response.coils(), count));
            case DISCRETE ->
                modbus.readDiscreteInputsAsync(unit, new ReadDiscreteInputsRequest(address, count))
                        .thenApply(response -> bits(response.inputs(), count));
            case INPUT ->
                modbus.readInputRegistersAsync(unit, new ReadInputRegistersRequest(address, count))
                        .thenApply(response -> words(response.registers(), count));
            default ->
                modbus.readHoldingRegistersAsync(unit, new ReadHoldingRegistersRequest(address, count))
                        .thenApply(response -> words(response.registers(), count));
        });
    }

    @Override
    public void write(Table table, int address, List<Integer> words, Consumer<Reply> then) {
        ask(then, modbus -> send(modbus, table, address, words).thenApply(response -> words));
    }

    @Override
    public void close() {
        if (client != null) {
            dropped = client.disconnectAsync().handle((done, failure) -> true);
            client = null;
        }
    }

    private CompletionStage<?> send(ModbusTcpClient modbus, Table table, int address, List<Integer> words) {
        int unit = equipment.getUnit();
        if (table == Table.COIL) {
            return modbus.writeSingleCoilAsync(
                    unit, new WriteSingleCoilRequest(address, words.get(0) == 0 ? 0 : COIL_ON));
        }
        if (words.size() == 1) {
            return modbus.writeSingleRegisterAsync(unit, new WriteSingleRegisterRequest(address, words.get(0)));
        }
        ByteBuffer bytes = ByteBuffer.allocate(Short.BYTES * words.size());
        words.forEach(word -> bytes.putShort(word.shortValue()));
        return modbus.writeMultipleRegistersAsync(
                unit, new WriteMultipleRegistersRequest(address, words.size(), bytes.array()));
    }

    private void ask(Consumer<Reply> then, Function<ModbusTcpClient, CompletionStage<List<Integer>>> request) {
        var unused = connected()
                .thenCompose(request)
                .whenComplete((words, failure) -> loop.execute(() -> {
                    Reply reply = failure == null ? new Done(words) : replyFor(failure);
                    if (reply instanceof Unanswered) {
                        close();
                    }
                    then.accept(reply);
                }));
    }

    private CompletionStage<ModbusTcpClient> connected() {
        if (client != null) {
            return client.isConnected()
                    ? CompletableFuture.completedFuture(client)
                    : CompletableFuture.failedFuture(new IOException("the connection has closed"));
        }
        ModbusTcpClient fresh = ModbusTcpClient.create(
                NettyTcpClientTransport.create(config -> config.setHostname(equipment.getHost())
                        .setPort(equipment.getPort())
                        .setConnectTimeout(TIMEOUT)
                        .setBootstrapCustomizer(socket -> socket.option(ChannelOption.SO_LINGER, 0))
                        .setConnectPersistent(false)
                        .setReconnectLazy(true)),
                config -> config.requestTimeout = TIMEOUT);
        client = fresh;
        return dropped.thenCompose(gone -> fresh.connectAsync()).thenApply(open -> fresh);
    }

    private static Reply replyFor(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (!(cause instanceof ModbusResponseException refusal)) {
            return new Unanswered(cause.toString());
        }
        int code = refusal.getExceptionCode();
        String why = "exception " + code
                + ExceptionCode.from(code).map(name -> ", " + name).orElse("");
        return NOT_REACHED.contains(code) ? new Unanswered(why) : new Refused(why, code == BUSY);
    }

    private static List<Integer> bits(byte[] bytes, int count) {
        requireLength(bytes, (count + Byte.SIZE - 1) / Byte.SIZE);
        BitSet bits = BitSet.valueOf(bytes);
        return IntStream.range(0, count)
                .mapToObj(index -> bits.get(index) ? 1 : 0)
                .toList();
    }

    private static List<Integer> words(byte[] bytes, int count) {
        requireLength(bytes, count * Short.BYTES);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return IntStream.range(0, count)
                .mapToObj(index -> (int) buffer.getChar(index * Short.BYTES))
                .toList();
    }

    private static void requireLength(byte[] bytes, int length) {
        if (bytes.length != length) {
            throw new IllegalArgumentException("the answer has " + bytes.length + " bytes, not " + length);
        }
    }
}
