package org.rouse.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LongHeadTurnsTest {
    private static final int LONG_ONES = 64;

    private final BlockingQueue<String> read = new LinkedBlockingQueue<>();

    @Test
    void anOrdinaryRequestPassesEarlierLongOnesAndAllAreRead() throws Exception {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        List<Socket> clients = new ArrayList<>();
        try {
            Channel listener = listenWithoutAccepting(loop);
            var address = (InetSocketAddress) listener.localAddress();
            for (int index = 0; index <= LONG_ONES; index++) {
                String head = index < LONG_ONES
                        ? "GET /long HTTP/1.1\r\nPadding: " + "x".repeat(20_000)
                        : "GET /short HTTP/1.1";
                clients.add(new Socket(address.getAddress(), address.getPort()));
                clients.get(index).getOutputStream().write((head + "\r\n\r\n").getBytes(US_ASCII));
            }

            listener.config().setAutoRead(true);

            List<String> order = new ArrayList<>();
            while (order.size() <= LONG_ONES && !order.contains("nothing")) {
                String path = read.poll(1, TimeUnit.MINUTES);
                order.add(path == null ? "nothing" : path);
            }
            assertThat(order).containsOnly("/long", "/short");
            assertThat(order.indexOf("/short")).isLessThan(LONG_ONES / 2);
        } finally {
            for (Socket client : clients) {
                client.close();
            }
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    private Channel listenWithoutAccepting(EventLoopGroup loop) throws InterruptedException {
        AtomicLong roomBytes = new AtomicLong(ApiLimits.UNFINISHED_HEAD_BYTES);
        return new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel connection) {
                        connection
                                .pipeline()
                                .addLast(
                                        new HeadMeter(connection, roomBytes),
                                        new HttpRequestDecoder(4_096, 32_768, 8_192),
                                        new PathReader());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
    }

    private final class PathReader extends SimpleChannelInboundHandler<HttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            read.add(request.uri());
        }
    }
}
