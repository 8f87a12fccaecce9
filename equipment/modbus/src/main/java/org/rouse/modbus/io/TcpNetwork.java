package org.rouse.modbus.io;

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
import org.rouse.modbus.ModbusNetwork;
import org.rouse.platform.Loop;

/** Real connections. Each ends with a reset: after an orderly close the kernel would go on sending an abandoned write, which could land after a later one. */
public final class TcpNetwork implements ModbusNetwork {
    private static final int LONGEST_FRAME_BYTES = 260;
    private static final int LENGTH_OFFSET = 4;

    private final Loop loop;

    public TcpNetwork(Loop loop) {
        this.loop = loop;
    }

    @Override
    public Connection connect(String host, int port, Listener listener) {
        return new Socket(host, port, listener);
    }

    private final class Socket extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
        private final Listener listener;
        private final Channel channel;
        /** Only the loop touches it. */
        private boolean isOver;

        Socket(String host, int port, Listener listener) {
            this.listener = listener;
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
                    .connect(host, port);
            channel = connecting.channel();
            var unused = connecting.addListener(done -> {
                if (!done.isSuccess()) {
                    end(String.valueOf(done.cause()));
                }
            });
        }

        @Override
        public void send(byte[] frame) {
            var unused = channel.writeAndFlush(Unpooled.wrappedBuffer(frame), channel.voidPromise());
        }

        @Override
        public void reset() {
            isOver = true;
            if (channel.isRegistered()) {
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
