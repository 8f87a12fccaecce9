package org.rouse.benchmark;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.rouse.client.Answer;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;

/** Three coordinators as users start them, with every counter in one building, and so in one Raft group like etcd's. */
final class Rouse implements Store {
    private static final int MEMBERS = 3;
    private static final String BAG = "b1/counters";
    private static final List<String> VARIABLES = List.of("n", "count", "total", "old", "before");
    private static final Map<String, String> SITE = Map.of(
            "gateways.csv", "gateway,backup\n",
            "devices.csv", "device,gateway,wake_period_s,on_demand\n",
            "points.csv", "device,point,role,type,min,max,initial\n",
            "rules/counters.rules", "bag " + BAG + "\n");

    private final RouseClient client;
    private final AtomicLong keys = new AtomicLong();

    private Rouse(RouseClient client) {
        this.client = client;
    }

    static Rouse start(Processes processes, Path rouse) throws IOException, InterruptedException {
        Path folder = processes.folder();
        Path credentials = folder.resolve("credentials");
        if (processes.start("init", rouse, "init", credentials).waitFor() != 0) {
            throw new IOException("rouse init failed");
        }
        List<String> addresses = Processes.freeAddresses(2 * MEMBERS);
        List<String> rows = new ArrayList<>(List.of("coordinator,address"));
        List<URI> apis = new ArrayList<>();
        for (int member = 0; member < MEMBERS; member++) {
            rows.add(name(member) + "," + addresses.get(MEMBERS + member));
            apis.add(URI.create("http://" + addresses.get(member)));
        }
        Path cluster = Files.write(folder.resolve("cluster.csv"), rows);
        for (int member = 0; member < MEMBERS; member++) {
            processes.start(
                    name(member),
                    rouse,
                    "coordinator",
                    "--credentials=" + credentials.resolve(name(member)),
                    "--data=" + folder.resolve(name(member)),
                    "--cluster=" + cluster,
                    "--replicas=" + MEMBERS,
                    "--api=" + addresses.get(member));
        }
        String token = Files.readString(credentials.resolve("client/token")).strip();
        RouseClient any = new RouseClient(apis, token);
        any.apply(SITE, "a benchmark");
        String leader =
                Objects.requireNonNullElse(any.status().buildings().get(0).leader(), name(0));
        List<URI> leaderFirst = new ArrayList<>(apis);
        for (int member = 0; !name(member).equals(leader); member++) {
            Collections.rotate(leaderFirst, -1);
        }
        return new Rouse(new RouseClient(leaderFirst, token));
    }

    @Override
    public String name() {
        return "Rouse";
    }

    @Override
    public void create(String counter) {
        commit("put " + BAG + " (\"" + counter + "\", 0)");
    }

    @Override
    public void increment(int client, String counter, long amount) {
        String tuple = " " + BAG + " (\"" + counter + "\", ?" + VARIABLES.get(client % VARIABLES.size());
        commit("get" + tuple + ")\nput" + tuple + " + " + amount + ")");
    }

    @Override
    public long read(String counter) {
        return client.read(BAG, "(\"" + counter + "\", _)").entries().stream()
                .mapToLong(entry -> ((BigDecimal) entry.tuple().get(1)).longValueExact())
                .sum();
    }

    private void commit(String lines) {
        Answer answer = client.submit(new Transaction("k" + keys.incrementAndGet(), lines));
        if (!answer.committed()) {
            throw new IllegalStateException("a transaction did not commit: " + answer);
        }
    }

    private static String name(int member) {
        return "coordinator-" + (member + 1);
    }
}
