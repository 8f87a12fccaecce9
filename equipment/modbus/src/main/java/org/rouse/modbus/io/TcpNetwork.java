package org.rouse.modbus.io;

import static java.util.Objects.requireNonNull;

import com.digitalpetri.modbus.tcp.Netty;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;
import org.rouse.modbus.ModbusNetwork;
import org.rouse.platform.Loop;

/** Real connections. Each ends with a reset: after an orderly close the kernel would go on sending an abandoned write, which could land after a later one. */
public final class TcpNetwork implements ModbusNetwork {
    private static final int LONGEST_FRAME_BYTES = 260;
    private static final int LENGTH_OFFSET = 4;

    private final Loop loop;
    private final HostNames names;

    public TcpNetwork(Loop loop) {
        this(loop, InetAddress::getByName);
    }

    TcpNetwork(Loop loop, HostNames.Resolver resolver) {
        this.loop = loop;
        names = new HostNames(resolver);
    }

    @Override
    public Connection connect(String host, int port, Listener listener) {
        Socket socket = new Socket(listener);
        // Netty would look the name up on its one thread, which all the equipment of the process shares.
        var unused = names.lookUp(host).whenComplete((address, failure) -> {
            if (failure == null) {
                socket.tell(() -> socket.open(address, port));
            } else {
                socket.end(failure.toString());
            }
        });
        return socket;
    }

    private final class Socket extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
        private final Listener listener;
        // Only the loop touches these two.
        private @Nullable Channel channel;
        private boolean isOver;

        Socket(Listener listener) {
            this.listener = listener;
        }

        void open(InetAddress address, int port) {
            ChannelFuture connecting = new Bootstrap()
                    .group(Netty.sharedEventLoop())
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.SO_LINGER, 0)
                    .option(ChannelOption.TCP_NODELAY, true)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel fresh) {
                            fresh.pipeline()
                                    .addLast(
                                            new LengthFieldBasedFrameDecoder(
                                                    LONGEST_FRAME_BYTES, LENGTH_OFFSET, Short.BYTES),
                                            Socket.this);
                        }
                    })
                    .connect(address, port);
            channel = connecting.channel();
            var unused = connecting.addListener(done -> {
                if (!done.isSuccess()) {
                    end(String.valueOf(done.cause()));
                }
            });
        }

        @Override
        public void send(byte[] frame) {
            Channel open = requireNonNull(channel);
            var unused = open.writeAndFlush(Unpooled.wrappedBuffer(frame), open.voidPromise());
        }

        @Override
        public void reset() {
            isOver = true;
            if (channel != null && channel.isRegistered()) {
                var unused = channel.close();
            }
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            loop.execute(() -> {
                if (isOver) {
                    reset();
                } else {
                    listener.opened();
                }
            });
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            byte[] bytes = ByteBufUtil.getBytes(frame);
            tell(() -> listener.received(bytes));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            end("the connection has closed");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            end(cause.toString());
        }

        private void end(String why) {
            tell(() -> {
                reset();
                listener.closed(why);
            });
        }

        private void tell(Runnable news) {
            loop.execute(() -> {
                if (!isOver) {
                    news.run();
                }
            });
        }
    }
}
