package org.rouse.commands;

import java.util.LinkedHashMap;
import java.util.Map;
import org.rouse.cli.Main;
import org.rouse.cli.terminal.Exit;
import org.rouse.launch.fleet.RunFailure;
import org.rouse.record.BadRecordException;

/** The {@code rouse} command with the test bench's commands added. */
public final class TestBenchMain {
    private TestBenchMain() {}

    public static void main(String[] arguments) {
        Main.runAndExit(menu(), arguments);
    }

    static Main.Menu menu() {
        Map<String, Class<?>> commands = new LinkedHashMap<>();
        commands.put("demo", DemoCommand.class);
        commands.putAll(Main.commands());
        commands.put("test", TestCommand.class);
        commands.put("replay", ReplayCommand.class);
        commands.put("devices", DevicesCommand.class);
        commands.put("chips", ChipsCommand.class);
        commands.put("conform", ConformCommand.class);
        commands.put("generate", GenerateCommand.class);
        commands.put("run", RunCommand.class);
        commands.put("host", HostCommand.class);
        commands.put("faults", FaultsCommand.class);
        commands.put("sim", SimCommand.class);
        commands.put("soak", SoakCommand.class);
        commands.put("fault-search", FaultSearchCommand.class);
        commands.put("shard-bench", ShardBenchCommand.class);
        commands.put("cell-bench", CellBenchCommand.class);
        commands.put("verify", VerifyCommand.class);
        return new Main.Menu(commands, TestBenchMain::asExit);
    }

    private static Exception asExit(Exception failure) {
        if (failure instanceof RunFailure) {
            return Exit.failed(String.valueOf(failure.getMessage()));
        }
        return failure instanceof BadRecordException ? Exit.badInput(String.valueOf(failure.getMessage())) : failure;
    }
}
