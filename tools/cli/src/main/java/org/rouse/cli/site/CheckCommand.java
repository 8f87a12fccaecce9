package org.rouse.cli.site;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.site.Mistake;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.StoreBag;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Check a site folder, without a cluster.")
@SuppressWarnings("NullAway.Init")
public final class CheckCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SITE", description = "The folder that holds devices.csv.")
    private Path folder;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() {
        Site site = SiteLoader.load(SiteFiles.read(folder), ForkJoinPool.commonPool());
        Checked checked = new Checked(
                site.buildings().size(),
                site.gateways().size(),
                site.devices().size(),
                (int) site.bags().stream().filter(StoreBag::isDeclared).count(),
                site.rules().size(),
                site.interlocks().size(),
                site.warnings().stream().map(Mistake::toString).toList());
        checked.warnings().forEach(warning -> output.progress("warning: " + warning));
        output.result(
                checked,
                () -> "No mistakes: "
                        + String.join(
                                ", ",
                                Terminal.count(checked.buildings(), "building"),
                                Terminal.count(checked.gateways(), "gateway"),
                                Terminal.count(checked.devices(), "device"),
                                Terminal.count(checked.bags(), "store bag"),
                                Terminal.count(checked.rules(), "rule"))
                        + (checked.interlocks() == 0 ? "" : ", " + Terminal.count(checked.interlocks(), "interlock"))
                        + ".");
        return Exit.FINE;
    }

    private record Checked(
            int buildings, int gateways, int devices, int bags, int rules, int interlocks, List<String> warnings) {}
}
