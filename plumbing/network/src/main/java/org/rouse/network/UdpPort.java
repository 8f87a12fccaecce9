package org.rouse.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;

/** A UDP socket that one loop's thread reads itself, and that is closed with the loop. What cannot be sent is dropped. */
public final class UdpPort {
    /**
     * More than the socket holds, so only a flood ends a turn's reading. With fewer, a loop whose turns are long would fall behind
     * its socket, read nothing but what is too old to use, and see no sign of that in its turns.
     */
    private static final int DATAGRAMS_A_TURN = 16_384;

    private static final int BUFFER_BYTES = 4 << 20;
    private static final int LARGEST_DATAGRAM_BYTES = 65_535;

    private final ThreadLoop loop;
    private final Channel channel;

    private UdpPort(ThreadLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
    }

    /** Port 0 takes any free one. The loop must have a thread of its own. */
    public static UdpPort bind(InetSocketAddress address, ThreadLoop loop) throws IOException {
        if (loop.reactor.isShared()) {
            throw new IllegalArgumentException("datagrams need a loop with a thread of its own");
        }
        ChannelFuture bound = new Bootstrap()
                .group(loop.reactor.sockets)
                .channelFactory(Sockets.KIND.datagrams())
                .option(ChannelOption.AUTO_READ, false)
                .option(ChannelOption.SO_RCVBUF, BUFFER_BYTES)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(LARGEST_DATAGRAM_BYTES).maxMessagesPerRead(DATAGRAMS_A_TURN))
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable lost) {
                        // The protocols treat it as any other lost datagram.
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for UDP on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        return new UdpPort(loop, bound.channel());
    }

    /** Starts receiving. Call it once. */
    public void listen(Receiver receiver) {
        loop.execute(() -> {
            channel.pipeline().addFirst(new SimpleChannelInboundHandler<DatagramPacket>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                    try {
                        if (!loop.reactor.isClosed()) {
                            receiver.receive(packet.sender(), ByteBufUtil.getBytes(packet.content()));
                        }
                    } catch (RuntimeException | Error failure) {
                        loop.reactor.fail(failure);
                    }
                }
            });
            channel.config().setAutoRead(true);
        });
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) channel.localAddress();
    }

    /** On the loop it sends at once, since the radio's timing rests on that. */
    public void send(InetSocketAddress to, byte[] datagram) {
        DatagramPacket packet =
                new DatagramPacket(channel.alloc().directBuffer(datagram.length).writeBytes(datagram), to);
        var unused = channel.writeAndFlush(packet, channel.voidPromise());
    }

    /** Takes datagrams. Nothing vouches for {@code from}. */
    public interface Receiver {
        void receive(InetSocketAddress from, byte[] datagram);
    }
}
